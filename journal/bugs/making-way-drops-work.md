# A job with restart files made way with an old restart set

Found by a model testing the core. It was stopped 25 s after its last set, and its history showed a fresh checkpoint.

**Cause.** As in [hold-takes-the-last-restart-set.md](hold-takes-the-last-restart-set.md), but for the scheduler's moves.

**Fix.** The scheduler is told that the cut is stale, and the job leaves with the next one. Under notice, near a wall limit or at the end of a budget
it takes the old set.

**Test.** `tests/scheduler/test_stalls.py`, `test_a_job_does_not_make_way_with_an_old_restart_set`, and the drain in
`tests/coordinator/test_controls.py`.
