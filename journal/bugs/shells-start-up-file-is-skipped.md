# A csh script got no `.cshrc`, and a bash script no `$BASH_ENV`

Found by a model that ran real models and run scripts.

**Cause.** Only files that the text names went with the job, and `BASH_ENV` always stayed behind.

**Fix.** Both count as sourced. `BASH_ENV` stays behind only if it is the system's or sets modules up. A `module load` in these files is not refused, since the job has the login's variables already.

**Test.** `tests/programs/test_scripts.py`, `test_what_a_shell_reads_unasked_travels`.
