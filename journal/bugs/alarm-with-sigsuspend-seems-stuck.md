# A rank waits for a set time with `alarm` and `sigsuspend`, and `--fail-if-stuck` fails the sound job

Found by the tester of what runs inside the ranks. Rank 0 calls `alarm(20)` and `sigsuspend`, while rank 1 waits in MPI_Barrier. The job has
`--fail-if-stuck 6s`. "it made no progress for 6 s (--fail-if-stuck); rank 0: in sigsuspend".

**Cause.** Only `pause` allowed for an alarm, and it guessed from the handler.

**Fix.** Processes are asked for their timers, whatever they wait in: see `timed-wait-passes-for-stuck.md`. A handler without an alarm no
longer hides a deadlock.

**Test.** `tests/end_to_end/test_stuck_and_crashed.py`, modes `sigsuspend` and `no-alarm`.
