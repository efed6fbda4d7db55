# A drain threw a job's work away while the other site's store was full

**Found by** a model testing the journal's leads. The job began again from its start 3 s later, with no warning.

**Cause.** The job was stopped as soon as its cut was stored, though that could not count. The scheduler then gave the cut up, since the outage had outlasted
the work.

**Fix.** A drained job is [stopped only once its cut counts](../drains.md).

**Tests.** `tests/coordinator/test_wanted_cuts.py`.
