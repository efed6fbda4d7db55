# A linked script still got its target as `$0` if the inputs linked to its folder

Found by a model that tried to break the fixes. The fix of [linked-script-gets-targets-name](linked-script-gets-targets-name.md) had missed this shape.

**Cause.** All that lies behind a link of the input directory was passed over as the job's own.

**Fix.** Only a program that is started from the input directory is.

**Test.** `tests/end_to_end/test_installed_programs.py`, `test_a_script_sees_the_name_by_which_it_was_called`.
