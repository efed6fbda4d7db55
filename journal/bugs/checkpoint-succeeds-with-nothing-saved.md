# `checkpoint` exited 0 when the job began to end while it waited

Found by a model testing the core from outside. A `--max-time` came during the wait, and the command said "has no work to save" with nothing counted.

**Cause.** `saving` went false as soon as the job was halting, and the client takes that for success.

**Fix.** `saving` is true until the job has ended, also for a request that comes while it is ending. An end that loses the work raises `failed_saves`.

**Test.** `tests/coordinator/test_halts.py`, `test_a_job_that_is_ending_is_still_being_saved`.
