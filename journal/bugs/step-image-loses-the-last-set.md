# A preemption during a large `after` step lost the ranks' last restart set

Found by a model that tried to break the fix of [long-step-never-finishes](long-step-never-finishes.md).

**Cause.** The set was reported only once the step's image had been written too, and was dropped if that failed.

**Fix.** An order that finds a set waiting gets just that set. The step's image is for the next.

**Test.** `tests/pilot/test_moves.py`, `test_a_step_of_a_job_with_restart_files_goes_on_where_it_was`.
