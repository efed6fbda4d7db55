# A failure's reason lacked an error that was printed before a move

Found by a model testing the core from outside. It gave only the exit status.

**Cause.** The tail was read from this incarnation's spool alone.

**Fix.** Each snapshot keeps the last 2,000 bytes of each rank's stderr beside its chunks. Reading the last chunk instead would make a verdict wait
for a store. A checkpoint of an earlier release has no such bytes.

**Test.** `tests/pilot/test_output.py`, `test_the_tail_of_stderr_reaches_back_across_restores`.
