# intel-bsend-buffer-is-too-small

Found by a model comparing the constants of three `mpi.h`. A program built with Intel MPI attached a buffer of its messages' size plus
`MPI_BSEND_OVERHEAD` for each, and `MPI_Buffer_attach` or `MPI_Bsend` failed.

**Cause.** That constant is 88 in Intel's header, and 96 in MPICH's.

**Fix.** For such a program, `native/fabric/mpich/earlier.c` attaches a buffer of its own that is a quarter larger, and a detach returns the program's.
The same goes for the buffers of communicators and sessions.

**Failed try.** The detach first kept the size in an unused argument of the wrapper. From the seventh on, those lie in the caller's frame.

**Test.** `tests/other_mpis/test_habits.py`, `exact_buffers`.
