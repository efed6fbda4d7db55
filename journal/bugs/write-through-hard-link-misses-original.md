# A write through a hard link to a file outside does not reach that file

A lead from a model that read the fix of [hard-link-to-input-fails](hard-link-to-input-fails.md). It repeats: after `ln /data/a b; echo new >> b`, the job reads the old bytes
in `/data/a`, and so does its owner afterwards.

**Cause.** The link is a copy, since nothing outside may change.

| Option | Result |
|---|---|
| Make it a symbolic link | Built and undone: it is no longer a regular file, which the test of the copy checks. |
| Name the link in the job's `reason` | Built. The job still completed, and scripts read only the exit status. |
| **Fail the job at the first write** | Chosen. A model that links a template and overwrites it now fails too, but under `mpiexec` it destroys its template, and `cp` mends it. |

A change of mode or times does not fail the job, since `ln ../model . && chmod +x model` is ordinary. A job that an earlier release launched goes on as before.

**Test.** `tests/files/test_sharing.py`, `test_a_job_fails_if_it_changes_a_hard_link_to_a_file_outside`.
