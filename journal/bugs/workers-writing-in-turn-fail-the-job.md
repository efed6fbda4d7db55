# Workers that wrote their state in turn still failed the job

Found by a model that tried to break the fix of [workers-initial-state-fails-the-job](workers-initial-state-fails-the-job.md).

**Cause.** Their holds added up, so the marker was later than any one hold explained.

**Fix.** A marker that is later than that counts as delayed too. Such a job loses about 6 s for each turn, once in each incarnation.

**Failed try.** Allowing one hold for each rank passed the case on a quiet machine, and failed it once under load.

**Test.** `tests/files/test_restart_sets.py`, `test_the_holds_of_ranks_that_write_in_turn_add_up`.
