# `priority` changed nothing in an array with a limit

Found by a model testing the core from outside. Members started in the order of their numbers.

**Cause.** Each free turn went to the member that had waited longest.

**Fix.** The turns are now a function of the records: members with slots, and then those that could run, by priority, whether they have run, and
number.

**Test.** `tests/coordinator/test_throttles.py`.
