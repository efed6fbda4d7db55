# After a restart, released members of an array all started at once

Found by a model testing storage and the control plane. Four ran under `%2`.

**Cause.** The turns were state of their own, kept by one set of rules and rebuilt by another. A new leader gave a turn to every member that had ever
run.

**Fix.** The turns are now a function of the records: members with slots, and then those that could run, by priority, whether they have run, and
number.

**Test.** `tests/coordinator/test_throttles.py`.
