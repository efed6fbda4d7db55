# A glob, `~` or `"$NAME"` in a job file reached the program as it stood

Found by a model auditing earlier findings. `command = "./model *.nc"` completed on the literal word.

**Cause.** The check for a shell's syntax knew only operators and an unquoted `$`.

**Fix.** Each word is checked for all that a shell would change: globs, a leading `~` or `#`, and expansions in double quotes. Those last are allowed
in a word that a shell will run, as after `sh -c`.

**Tried and rejected.** Refusing a glob only if it matches in the input directory: the files may come from `before` or `--input-from`.

**Test.** `tests/client/test_job_files.py`, `test_a_word_that_a_shell_would_change_is_refused`.
