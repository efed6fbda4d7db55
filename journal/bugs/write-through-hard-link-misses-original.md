# A write through a hard link to a file outside does not reach that file

A lead from a model that read the fix of [hard-link-to-input-fails](hard-link-to-input-fails.md). It repeats: after `ln /data/a b; echo new >> b`, the job reads the old bytes
in `/data/a`, and so does its owner afterwards.

**Open.** The link is a copy, since nothing outside may change. Making it a symbolic link was built: the write then fails the job. It was undone, since the test
of the copy then fails, and a model that links a template and overwrites it runs rightly today. The job's `reason` now names the link, so it is no longer silent
(`test_a_job_says_so_if_it_changes_a_hard_link_to_a_file_outside`).

**Test.** `tests/known_issues/test_nodes.py`.
