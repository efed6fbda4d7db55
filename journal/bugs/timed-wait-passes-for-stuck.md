# A job waits under `timeout 30`, or a thread waits in `poll` with a limit, and `--fail-if-stuck` fails it

**Open.** `tests/known_issues/cases/timed-wait-passes-for-stuck/` shows it.

Kind: broken promise
Rank: 2
Area: Stuck
Promise: docs/stuck-jobs.md, "A job makes no progress while no message is sent, and all its processes wait in MPI, or without a time limit for a lock, a pipe, a signal or a child."
Trigger: `--fail-if-stuck 10s`. One job runs `timeout 30 cat` on a silent pipe. In the other, a thread calls `poll(NULL, 0, 1000)` 30 times and then sends what the ranks wait for.
Expected: Both complete after 30 s, since each wait has a time limit.
Got: Both fail with "it made no progress for 10 s".
Cause: src/towline/pilot/node/progress.py:133 takes every `sigsuspend` and `wait4` for endless, even if the process has a timer. Line 118 takes every `poll` and `epoll_wait` for idle, whatever its limit. Only read, and the reasons' stacks agree.
Repeats: 3 of 3, for each job
Control: With `sleep` in place of those waits, both complete.
Known: journal/bugs/threaded-rank-seems-stuck.md admits the `poll`. The `timeout` has the cause of `alarm-with-sigsuspend-seems-stuck`.
Fix: A process with an armed timer or alarm works, whichever call it waits in: today only `pause` has that test. Read the limit of `poll` and `epoll_wait`, and excuse only the MPI library's own threads.
Found by: the tester of the journal's leads
