# A busy queue was sent some 80 requests and cancellations a second

Found by a model testing the scheduler under stress. There were 10,638 submissions in two minutes for one job, which never started.

**Cause.** The probe goes beyond what the site is believed to grant. The rule that cancels requests beyond the limit took it away, and the next lines
asked for another.

**Fix.** That rule leaves probes alone, and a probe that is withdrawn is not replaced for a lease.

**Test.** `tests/scheduler/test_stalls.py`, `test_a_queue_that_has_become_slow_...`.
