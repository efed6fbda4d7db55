# A restart file that a rank left half written at `exit(1)` counted as a whole set

Found by a model testing the core. The retry resumed from it, and completed with a wrong answer.

**Cause.** A process's exit closes its marker, whatever the status, and the process is held there until the capture is made.

**Fix.** A capture is not stored if a rank fails or aborts within a second of being released from it (`pilot/node/cut.py`). A fresh capture counts up to a second
later. That first fix missed a script that fails some time after its model, so the wait is 20 s longer if the marker's writer has failed. [late-failure-leaves-torn-set](late-failure-leaves-torn-set.md) remains.

**Rejected.** Ignoring only the closes of an exit with an error. libgfortran, HDF5 and Python's `with` close their files earlier on the way out. And a model that
tells its script to go on by `stop 99`, with its restart file still open, would never get a checkpoint.

**Test.** `tests/pilot/test_moves.py`, `test_a_marker_that_a_rank_closes_as_it_fails_does_not_count`.
