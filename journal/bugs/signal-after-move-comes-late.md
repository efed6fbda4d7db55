# A signal that was sent during a move came 10 s after the restart, or never

Found by a model testing the core from outside. A job with little work left completed without it.

**Cause.** The `Signal` order overtook the `Launch`, found no lead, and was repeated only after half a lease.

**Fix.** The launch carries the signals, and they are sent again when the start is reported. If the program ends before it has had one, the story says
so.

**Test.** `tests/coordinator/test_signals.py`, `test_a_signal_to_a_held_job_comes_with_its_launch`.
