# A log with two names got its lines twice

Found by a model testing the clients. The second fetch appended again through the other name.

**Cause.** The append was recorded under the first name only.

**Fix.** Names that are one inode here have one step, and the ledger is looked up under each of them.

**Test.** `test_a_log_with_two_names_...` in `tests/client/test_appending.py`.
