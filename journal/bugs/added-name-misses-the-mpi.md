# A driver that starts `"./model_" + case` aborted in `MPI_Init` with no cause

Found by a model that tried to break the fix of [unused-mpi4py-chooses-the-mpi](unused-mpi4py-chooses-the-mpi.md).

**Cause.** Only `$x`, `{x}` and `%s` were read as parts of a name, and nothing stood behind that guess.

**Fix.** A sum of strings is read too. Any way of building a name that is still missed now fails in `MPI_Init` with the cause and a remedy: the check of
[rmpi-gets-the-wrong-mpi](rmpi-gets-the-wrong-mpi.md) runs under both MPIs.

**Test.** `tests/other_mpis/test_linking.py`, and `test_a_program_of_mpichs_in_a_job_that_seemed_...` in `test_on_one_machine.py` beside it.
