# After a pause, a new signal was held back for up to 30 s

Found by a model that tried to break the fix of [signals-behind-a-replay-merge](signals-behind-a-replay-merge.md), which had brought it in. The program
ended first, and never got it.

**Cause.** The gap between two signals was measured on the wall clock, and then kept in run time, for every signal.

**Fix.** Only a signal that was already waiting when the last was delivered keeps its gap. Any other waits for a second at most.

**Test.** `tests/coordinator/test_signals.py`, `test_a_pause_does_not_hold_a_later_signal_back`.
