# `mkdir ./out/$CASE` let a binary that is never run choose a Python job's MPI

Found by a model that tried to break the fix of [unused-mpi4py-chooses-the-mpi](unused-mpi4py-chooses-the-mpi.md), which brought it in.

**Cause.** Any word that began with `./` and ended in a variable was taken to spell every input's name.

**Fix.** A name that is all variable counts only as a command, such as `./$EXE`.

**Test.** `test_an_mpi4py_that_is_only_installed_...` in `tests/other_mpis/test_linking.py`.
