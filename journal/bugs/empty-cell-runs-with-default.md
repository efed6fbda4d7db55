# empty-cell-runs-with-default

Found by a model that ran the known bugs. A member with an empty cell ran with the binary's default.

**Cause.** Only the variable's whole name was sought.

**Fix.** If the code has the bare prefix, the column's name in the code or a text input counts too.

**Test.** `tests/programs/test_resolve.py`.
