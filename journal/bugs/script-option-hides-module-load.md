# `./prep.sh -nml x` let `module load` through

Found by a model that tried to break the fixes. The fix of [module-load-passes](module-load-passes.md) had brought it in.

**Cause.** It was taken for `sh -l`.

**Fix.** The pattern needs a shell's whole name.

**Test.** `tests/programs/test_scripts.py`, `test_an_option_with_an_l_makes_no_login_shell`.
