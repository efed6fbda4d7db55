# A script that was called through a link got the target as `$0`

Found by a model that ran real models and run scripts.

**Cause.** The node gave the interpreter the script's real path in the bundle.

**Fix.** It gives the path by which the command names it, if that leads to the same file. A new field in the job's record would have made true repeats of stored keys differ.

**Test.** `tests/end_to_end/test_installed_programs.py`, `test_a_script_sees_the_name_by_which_it_was_called`.
