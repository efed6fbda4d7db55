# A rank waits for a set time with `alarm` and `sigsuspend`, and `--fail-if-stuck` fails the sound job

**Open.** `tests/known_issues/cases/alarm-with-sigsuspend-seems-stuck/` shows it.

Kind: crash
Rank: 3
Area: Stuck
Promise: docs/stuck-jobs.md, "A job makes no progress while no message is sent, and all its processes wait in MPI, or without a time limit for a lock, a pipe, a signal or a child". Here the alarm is the time limit, as journal/bugs/threaded-rank-seems-stuck.md has already accepted for `pause`.
Trigger: Rank 0 calls `alarm(20)` and `sigsuspend`, while rank 1 waits in MPI_Barrier. The job has `--fail-if-stuck 6s`.
Expected: It prints "done" and completes.
Got: "it made no progress for 6 s (--fail-if-stuck); rank 0: in sigsuspend".
Cause: src/towline/pilot/node/progress.py:131 allows for an alarm only in `pause`, and :133 takes every `sigsuspend` for endless. Read.
Repeats: 2 of 2
Control: The same program with `pause` completes.
Known: no
Fix: Ask whether the process has a timer that is armed, for every kind of wait. By reading, a `waitpid`, a `sem_wait` or a read of a pipe that an alarm bounds is misjudged too, and so is `pause` with a POSIX timer on another signal.
Found by: the tester of what runs inside the ranks
