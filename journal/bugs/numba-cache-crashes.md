# A module outside the input directory that used numba's cache crashed the job

Found by a model testing real programs.

**Cause.** numba cannot do without a cache that it can write. And `O_TMPFILE` succeeded in any folder, so the usual probe called a
read-only cache writable, and the later write raised.

**Fix.** `O_TMPFILE` below a cache gives `EROFS`, like every other change there. `NUMBA_CACHE_DIR` points into `$TMPDIR`. Pointing
`XDG_CACHE_HOME` there was rejected, since it would hide data that a job has brought in `~/.cache`.

**Test.** `tests/files/test_refusals.py`, `test_a_cache_outside_is_read_only_for_every_call_and_nothing_is_dropped_there_in_silence`.
