# An Open MPI program that called `MPI_Abort` lost its last lines, and its error message with them

Found by a model testing ocean groups' programs. A job that completed had its lines and its children's in another order than under `mpirun`.

**Cause.** `mpirun` gives a rank a terminal, so libc writes each line at once. Towline gives a pipe. MPICH hides that, by turning buffering off in `MPI_Init`.

**Fix.** The proxy gives the pipe a terminal's mode, 0620. Under Open MPI, a process whose stdout has that mode starts with line buffering, in libc and in Python.

**Not chosen.** A real terminal, which no image holds. `setlinebuf` in `MPI_Init`: it would override a program's own choice, and slow one whose output goes to a file.
`PYTHONUNBUFFERED`, which writes a line in pieces, also to a file that ranks share.

**Test.** `tests/other_mpis/test_on_one_machine.py`, `test_what_open_mpis_ranks_print_is_written_by_lines`.
