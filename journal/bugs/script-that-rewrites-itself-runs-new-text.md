# A script that writes the next leg's script over its own file goes on with the new text, so the first leg does the second one's work

Found by a model testing chains and connectors.

**Trigger.** `job.sh` fills a template into `job.sh` for the next leg, does its own work, and submits that file.

**Result.** They are 2, 2 and 3, and `run` exits 0. With a text of another length the shell would go on in the middle of a line.

**Cause.** The shell read the script where it lay in the job's directory.

**Fix.** Every script with a queue's directives runs from a copy in its bundle, which is taken at the submission, after templates are filled. See [the
design](../same-job-whoever-submits.md).

**Test.** `tests/end_to_end/test_same_job.py`, `test_a_script_runs_the_text_that_was_submitted`.
