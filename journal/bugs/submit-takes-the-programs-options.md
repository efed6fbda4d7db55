# `submit ./model --time 10d` took the model's option for its own

Found by a model testing the clients.

**Cause.** `submit` reads options anywhere, for the sake of `submit job.toml --json`. `run` stops at the program.

**Fix.** Options after a program are refused, with the advice to write `--`.

**Not chosen.** Passing them on, as `run` does. `submit -n 4 ./model --json` has worked, and would have changed its meaning in silence.

**Test.** `tests/cli/test_names.py`, `test_words_with_two_readings_are_refused`.
