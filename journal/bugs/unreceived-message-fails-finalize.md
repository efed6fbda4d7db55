# unreceived-message-fails-finalize

Found by a model testing messages and MPI. A program that left one message unreceived was aborted in `MPI_Finalize`.

**Cause.** MPICH 5 probes a communicator as it frees it, and calls a message an error. MPICH 4 does not.

**Fix.** The provider knows that probe: it takes any source and tag, inside a call that frees, and is not the program's. It drops the messages and reports none. Receiving them before the free was ruled out: one may still arrive afterwards, and a delete callback may want one. A program that was built with MPICH 5.0.2 keeps the error.

**Test.** `tests/other_mpis/test_habits.py`, `unreceived`.
