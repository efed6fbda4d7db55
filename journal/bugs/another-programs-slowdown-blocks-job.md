# A job was barred by a slowdown that was measured on another program

Found by a model testing the scheduler under stress. `true` waited for ever under `--max-slowdown 2`.

**Cause.** A job with no profile borrows its user's last one of as many ranks, and that guess could bar it, so nothing corrected it.

**Fix.** Only a job's own profile bars it. Each member of an array is therefore tried once.

**Test.** `tests/scheduler/test_stalls.py`, `test_another_jobs_profile_bars_no_job_from_being_tried`.
