# idup-blocks-one-rank-communicator

Found by a model running the known bugs. Duplicating `MPI_COMM_SELF` during an `MPI_Comm_idup` spun for ever.

**Cause.** MPICH retries for a context id without polling. Only with threads does it yield between tries, where Towline can poll.

**Fix.** A program's first `MPI_Comm_idup` turns MPICH's locks on, by writing a flag at a known place in the pinned wheel after checking what lies beside it. Such programs then pay for locks. Always starting MPICH with threads would make all pay. Open MPI 4.1 hangs in about one of 300 rounds of two overlapping idups, also under its own `mpirun`, so the test runs under MPICH only.

**Test.** `tests/other_mpis/test_habits.py`, `self_during_idup`.
