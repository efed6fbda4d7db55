# A job at a silent site stood still for three times its uncopied work

Found by a model that ran the known bugs. With 30 s of such work and a `patience_s` of 8, it paused for 75 s beside idle sites.

Open. The wait is shorter, but still longer than `patience_s` for a job with much uncopied work. Restarting after `patience_s`
would throw away up to six hours of work, whose only copy is at the silent site, for an outage of 90 s. `--max-uncopied` bounds both.

**Cause.** The wait was three times the uncopied work, up to 20 times `patience_s`.

**Fix.** It is now the longer of `patience_s` and the uncopied work. Whatever the outage's length, the job then loses at most twice what the best
choice would have.

**Test.** `tests/scheduler/test_stalls.py`, `test_a_job_at_a_silent_site_waits_no_longer_...`.
