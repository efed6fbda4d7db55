# After a move, a timer that shared its signal with another fired twice

Found by a model that tried to break the fix of [thread-timer-is-lost-beside-another](thread-timer-is-lost-beside-another.md). It is older than that fix.

**Cause.** A timer that ran out between the look at the timers and that at the signals was noticed only by its signal's bit, which another may have set already.
The image then had it both armed and pending.

**Fix.** A pending signal names its timer, and that timer is read again (`pilot/image/timers.py`).

**Test.** `tests/image/test_clocks.py`, `test_a_timer_that_runs_out_while_anothers_signal_is_pending_fires_once`.
