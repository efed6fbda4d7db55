# A thread's timer that ran out during a capture was lost if another might have too

What was left of [alarm-comes-twice-after-move](alarm-comes-twice-after-move.md), found by the model that fixed it.

**Cause.** The signal waits for a parked thread, where the proxy sees only its number.

**Fix.** If several timers may have sent it, the thread takes its signals once more, and the timers and the memory's map are read after that (`pilot/image/timers.py`).
A timer that was spent by then is out of the question. This is repeated while a new timer comes into doubt. Those that stay in doubt tick faster than they can be
read, so the tick that they miss is an overrun. A process of an earlier release keeps its C, and the fault.

Firing all of that thread's timers was built, and [gave wrong answers](move-fires-another-timer.md). Refusing the cut would refuse every cut of a program
with a fast timer and a spent one.

**Test.** `tests/image/test_clocks.py`, `test_several_timers_of_one_thread_that_run_out_during_a_capture_fire_once_each`.
