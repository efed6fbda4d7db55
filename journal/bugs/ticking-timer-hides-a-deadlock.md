# Deadlocked ranks have a timer that ticks, and `--fail-if-stuck` never ends the job

**Open.** `tests/known_issues/cases/ticking-timer-hides-a-deadlock/` shows it.

Kind: hang
Rank: 2
Area: Stuck
Promise: `docs/stuck-jobs.md`: a timer is no time limit if "it only interrupts a wait in MPI again and again"
Trigger: All ranks wait in MPI_Recv. They have `setitimer` with an interval under Open MPI, or a handler that calls `alarm(1)` again under any library.
Expected: The jobs fail after the limit, as both did at the release.
Got: They run on.
Cause: `allow_for` in `pilot/node/progress.py` wants a rank of one thread, and counts Open MPI's idle ones. An alarm that is set again counts as "once".
Repeats: 2 of 2
Control: Passes without the timers.
Avoid: Give `--max-time` too.
Made by: 7b572aed
Found by: a model that tried to break the fixes
