# `hold` during a move reported a loss that had not happened

Found by a model testing the core from outside. It exited 1, though the move's checkpoint held all 31 lines.

**Cause.** It wanted one more cut although the ranks were parked. That order made the move's cut look as if the ranks had run on.

**Fix.** A job that is parked for a cut wants that cut. That holds only for process images: with restart files nothing stays parked.

**Test.** `tests/coordinator/test_controls.py`, `test_a_hold_during_a_move_...`.
