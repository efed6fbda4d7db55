# A cancel threw away the output of a program that had exited 0

Found by a model that ran the known bugs. The second site's store was full, the user cancelled the paused job, and after `patience_s` it ended without
`result.txt`.

**Cause.** The cancel's time limit applied to a recorded exit too.

**Fix.** An exit waits for as long as its output is in reach, with or without a cancel, and `cancel` prints what it waits for. See
[one-end-for-every-job.md](../one-end-for-every-job.md).

**Test.** `tests/coordinator/test_halts.py`, `test_an_exit_waits_for_its_second_copy_...`.
