# A program built with Intel MPI aborts at its 2,046th communicator

Found by a model testing programs, with one that duplicates a communicator at each step and frees none. Intel's launcher gives it 32,766.

**Open.** It runs on the wheel's MPICH, whose table has 2,048 context ids. Only a build with `--enable-extended-context-bits` has more, and Towline builds no MPICH.

**Tried.** `MPIR_CVAR_CH4_OFI_CONTEXT_ID_BITS=20` with `MPIR_CVAR_CTXID_EAGER_SIZE=0`, and then `MPI_Comm_create_group` and `MPI_Comm_create_from_group` in the
place of the duplication, in the hope of the ids that are kept for dynamic processes. Each ended at 2,045.

**Rejected.** Letting several communicators share an id. Every call that takes a communicator or a tag would have to be translated, and `MPI_ANY_TAG` could not be.

**Test.** `tests/known_issues/test_programs.py`.
