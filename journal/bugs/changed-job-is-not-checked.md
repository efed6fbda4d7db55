# `job.needs = "12"` waited for jobs 1 and 2

Found by a model testing the clients.

**Cause.** A `Job` was read and checked only when it was made.

**Fix.** `submit` and `check` make it again from its fields.

**Test.** `tests/cli/test_keys.py`, `test_fields_that_are_set_later_are_read_like_the_others`.
