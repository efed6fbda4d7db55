# cached-hash-hides-changed-input

Found by a model that ran the known bugs. An outside file rewritten with its old size and time passed the comparison.

**Cause.** Its hash was cached by the modification time.

**Fix.** Outside inputs use the change time.

**Test.** `tests/programs/test_judging.py`.
