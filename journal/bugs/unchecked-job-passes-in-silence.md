# `run`, `wait` and `fetch` exited 0 for a job that they could not check for late inputs

**Found by** the model that wrote [the verdict on stale versions](../stale-versions.md), which listed it as a gap.

**Cause.** Any error of the stores skipped a job's check in silence. So did a limit of 20 s for all jobs together, which a large array could pass with no fault.

**Fix.** Each completed job's record gets two minutes of its own. If it cannot be read, the command says so and exits 1, and still brings the files back.
A job that has been removed is passed over, and so is one that has not completed, since no exit status depends on its check.

| Option, by reasoning | Why not |
|---|---|
| Fail at the old limit | A sound array of thousands could fail by its size alone. Reads also leave a hung store only after `lease_s`, which is 20 s too. |
| Wait without a limit | `wait` would hang for as long as the stores are away. |

**Test.** `test_a_completed_job_that_cannot_be_checked_does_not_pass` in `tests/cli/test_late_inputs.py`. On real daemons with the store frozen, `wait` exited 1 after 54 s, and named the missed file once it had thawed.

**Cost.** While its stores are out of reach, `wait` exits 1 for a sound job, if that is a later leg or its directory got a new file while it ran. A large array's check is no longer cut short.

**For users.** `run`, `wait` and `fetch` now exit 1 if the stores cannot show whether a completed job missed a late file, where `1d6c495b` exited 0.
