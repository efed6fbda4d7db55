# Deadlocked ranks have a thread that sleeps in a loop, and `--fail-if-stuck` never ends the job

**Open.** `tests/known_issues/cases/heartbeat-thread-hides-a-deadlock/` shows it.

Kind: hang
Rank: 3
Area: Stuck
Promise: docs/stuck-jobs.md, "With `--fail-if-stuck D` it fails after D", and "A job makes no progress while no message is sent, and all its processes wait in MPI".
Trigger: Both ranks wait in `MPI_Recv` for ever. Each has a second thread that only calls `sleep(1)`, as a heartbeat or a progress bar's monitor does.
Expected: The job fails after 10 s, with its stacks.
Got: It still runs after 60 s.
Cause: src/towline/pilot/node/progress.py, `_activity`, takes a rank for working if any other thread sleeps for a set time. Only read.
Repeats: 3 of 3
Control: Without the thread, the job fails as stuck.
Known: journal/bugs/threaded-rank-seems-stuck.md admits it as a cost. The manual does not.
Fix: Below `MPI_THREAD_MULTIPLE` no other thread can send while the main one waits in MPI, so sleeping threads need not count there. Otherwise state the limit. `timed-wait-passes-for-stuck` has the opposite error, and must pass too.
Found by: the tester of the journal's leads
