# A move fired a one-hour timer at once

Found by a model that tried to break the fix of [alarm-comes-twice-after-move](alarm-comes-twice-after-move.md). A heartbeat of 10 ms set off the same process's watchdog.

**Cause.** That fix fired every timer whose signal waited for a parked thread, and all `SIGEV_THREAD` timers have one signal and one thread.

**Fix.** Only a timer whose setting shows that it can have run out since parking began is fired, and only if it is the only such one.
[thread-timer-is-lost-beside-another](thread-timer-is-lost-beside-another.md) has the rest.

**Test.** `tests/image/test_clocks.py`, `test_it_does_not_fire_the_threads_other_timers`.
