# standard-abi-program-segfaults

Found by a model testing messages and MPI. A program built with `mpicc_abi` died of SIGSEGV.

**Cause.** The preloaded MPICH took the standard ABI's handles for its own.

**Fix.** It is refused at submission, with the remedy.

**Test.** `tests/programs/test_resolve.py`.
