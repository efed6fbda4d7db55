# A model's `WINDOW`, `COLUMNS` or `WT_*` could change under a key, and get the old results

Found by a model that tried to break the fix of [key-refused-by-makes-own-variables](key-refused-by-makes-own-variables.md).

**Cause.** Its list had names and prefixes that a model may choose too.

**Fix.** Such names are gone from it. `TERM` is the call's only with a terminal's name, `WINDOW` only inside `screen`, and `MFLAGS` only below `make`.

**Test.** `tests/cli/test_keys.py`, `test_a_repeat_may_come_from_another_terminal_...`.
