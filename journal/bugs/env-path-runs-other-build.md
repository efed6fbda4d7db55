# A job's own `PATH` was ignored when its command was looked up

Found by a model that ran real models and run scripts.

**Cause.** Commands were looked up on the submitter's `PATH` alone. `link/../model` was also shortened as text, and so named another file.

**Fix.** One look-up serves the program, its scripts and its steps, on the job's `PATH` and then the system's folders. Falling back to the submitter's `PATH` was dropped: a mistyped entry would run the old build in silence.

**Test.** `tests/programs/test_scripts.py`, `test_a_command_is_looked_up_as_the_rank_would`.
