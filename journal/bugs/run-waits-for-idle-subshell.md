# `run` waited for a subshell that had only inherited its pipe

Found by a model that tried to break the fix of [slow-pipe-stdin-is-dropped](slow-pipe-stdin-is-dropped.md), which brought it in.

**Cause.** Any descriptor of a shell counted as its stdout put aside, even one from `exec 3> fifo`.

**Fix.** Only those from 10 on count, where shells keep their own.

**Test.** `tests/cli/test_jobs.py`, `test_a_subshell_that_has_merely_inherited_...`.
