# With replicas, a restore went unnoticed and ids were used twice

Found by a model testing the operator's tools. A completed job ran again, and a new submission got the id of one that was waiting when the
records were put back.

**Cause.** Only a lone coordinator kept `promised` and told it to the agents. Terms repeat after a restore, so a new epoch was the only
evidence.

**Fix.** Both kinds keep, send and check it. A site's first hello is compared with what was promised when the term *began*: a promise that
the restored records make meanwhile could otherwise hide the lost ones.

**Test.** `test_a_backup_that_lacks_a_waiting_job_...` in `tests/coordinator/test_whose_records.py`, for both kinds.
