# `if ml is None:` was refused as Lmod's `ml`

Found by a model that tried to break the fixes. The fix of [module-load-passes](module-load-passes.md) had brought it in.

**Cause.** Every script without `.py` was read as a shell's, and a whole string as code if it had one `$(`.

**Fix.** The `#!` line decides, and only the substitution is code.

**Test.** `tests/programs/test_scripts.py`, `test_what_a_script_only_says_is_no_call`.
