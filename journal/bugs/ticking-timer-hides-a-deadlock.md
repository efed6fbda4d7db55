# Deadlocked ranks have a timer that ticks, and `--fail-if-stuck` never ends the job

**Fixed.**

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
Made by: 7b572aed
Found by: a model that tried to break the fixes

**Fix.** Open MPI's event threads no longer count as the rank's. Other idle threads still do, since the timer may wake one that then sends. Each look notes when an alarm is due. Once two have expired with no progress,
and the present one is no longer than those were on average, it counts as a timer that repeats. A watchdog that warns once or twice and then allows a long wait is thus still a time limit. The look at the limit judges again.
Waiting for three expiries was tried first, and the case, with a limit of 6 s, then still ran after 35 s.

**Cost.** An alarm that is set anew takes three looks to recognize. Such a job fails up to two minutes after its limit, or later if the alarm is slow.

**Tests.** `test_a_timer_that_only_ticks_does_not_hide_a_deadlock` in `tests/end_to_end/test_stuck_and_crashed.py`, and `tests/pilot/test_countdowns.py`.
