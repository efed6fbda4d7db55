# After a failover, a job on loan was never moved out

Found by a model testing the core. The reserved job waited beside three idle slots.

**Cause.** The loan was only in the leader's memory.

**Fix.** It is stored with the incarnation, and binds towards any job that was waiting by then.

**Test.** `tests/scheduler/test_stalls.py`, `test_a_loan_outlasts_a_failover`.
