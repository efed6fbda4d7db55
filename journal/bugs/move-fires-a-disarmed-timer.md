# A move fired a timer that was never armed

Found by a model that tried to break the fix of [move-fires-another-timer](move-fires-another-timer.md): 3 of 64 restored ranks ran their watchdog.

**Cause.** The timers' settings were read before the thread's waiting signals. A heartbeat that ran out in between did not look as if it had, so its signal
was taken for that of a disarmed timer, which looks like a spent one.

**Fix.** The signals are read before and after the settings, and the settings again if one has come. Reading the signals only before would lose a timer that
runs out in between.

**Test.** `tests/image/test_clocks.py`, `test_a_heartbeat_that_runs_out_while_timers_are_read_does_not_fire_a_disarmed_one`.
