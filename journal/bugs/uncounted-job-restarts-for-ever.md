# A job whose state did not fit the stores used up one pilot after another

Found by a model that ran the known bugs. It ran eight times in 150 s, with no progress.

**Cause.** Nothing counted a lost pilot against a job.

**Fix.** After three incarnations that found no room and saved nothing, the job waits without slots until enough sites have room for it, or it is
released (`state/roomless.py`). Its size is a guess, so each further try in vain asks for half as much again. Failing it was ruled out, since other
jobs may have filled the stores.

**Test.** `tests/coordinator/test_pilot_accounts.py`, `test_a_job_that_finds_no_room_on_three_pilots_...`.
