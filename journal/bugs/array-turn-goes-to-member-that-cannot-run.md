# Members that only waited for their needs took an array's turns

Found by a model testing the core from outside. With `%1`, member 1 waited for a held job and member 2 never started.

**Cause.** The turns were state of their own, kept by one set of rules and rebuilt by another. A member queued for a turn whether or not it could run.

**Fix.** The turns are now a function of the records: members with slots, and then those that could run, by priority, whether they have run, and
number.

**Test.** `tests/coordinator/test_throttles.py`, which compares a running leader with a new one after each of a hundred random changes.
