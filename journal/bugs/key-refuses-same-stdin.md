# `run --key K < file` was refused the second time

Found by a model testing the clients. The message named a difference in the program or environment, though nothing had changed.

**Cause.** Standard input is copied to a temporary file, which was identified by its time.

**Fix.** The hash of [key-ignores-brought-directory](key-ignores-brought-directory.md), which reads bytes and no times.

**Test.** `tests/cli/test_keys.py`, `test_the_same_standard_input_is_a_repeat_and_another_is_not`.
