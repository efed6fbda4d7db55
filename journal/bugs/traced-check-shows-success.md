# The trace of a script's own check showed success

`set -x; srun ./model >log; grep -q 'NORMAL END' log || echo bad` passed `--success-text 'NORMAL END'` after a fatal error, since the shell prints the `grep` with its argument.

**Fixed** for the default prompt of `sh` and `bash`: the text does not count in a traced assignment, search, test or `echo`. Leaving out every line that begins with `+` would fail models that print `+++ NORMAL END +++`.

**Limit.** Another `PS4`, `set -v` and the trace of `csh` look like the script's own words, as does `echo no NORMAL END found`. Those count, since `./model && echo NORMAL END` must.

**Test.** `tests/pilot/test_success_after_mpi_init.py`.
