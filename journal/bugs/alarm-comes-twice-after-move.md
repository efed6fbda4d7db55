# A timer that ran out during a capture fired twice, or never

Suspected in [alarm-comes-early-after-move](alarm-comes-early-after-move.md), and shown by a model that tried to break the fixes: 5 extra signals in 24 restores.

**Cause.** Timers and pending signals were read at different moments. An alarm was read first, so the image had both. A POSIX timer was read last, so the image had
neither; the model that fixed the first found that.

**Fix.** A restore does not set an alarm again whose time has passed and whose signal is pending. POSIX timers are read until no signal has come meanwhile, and one whose
signal waits for a parked thread fires at once after the restore. A process of an earlier release keeps its C, and so the first fault.

**Test.** `tests/image/test_clocks.py`, `test_a_timer_that_runs_out_during_a_capture_fires_once`.
