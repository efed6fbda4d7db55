# A job edits the script of a job that is already queued behind it, and that job runs the edited text

Found by a model testing chains and connectors.

**Trigger.** `two.sh` is submitted with `afterok` on a job that later edits `two.sh` for the next cycle.

**Result.** It runs the edited text, and completes.

**Cause.** The shell read the script where it lay in the job's directory.

**Fix.** Every script with a queue's directives runs from a copy in its bundle, which is taken at the submission, after templates are filled. See [the
design](../same-job-whoever-submits.md).

**Test.** `tests/end_to_end/test_same_job.py`, `test_an_earlier_job_cannot_change_a_submitted_script`.
