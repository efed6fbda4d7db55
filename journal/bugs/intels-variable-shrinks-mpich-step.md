# With `I_MPI_PERHOST=1` set, `mpiexec` silently runs an MPICH model on one rank a node, though MPICH ignores that variable

Found by a model testing recent fixes, and made by 85ab8ba4.

**Cause.** MPICH and Intel MPI had one table of variables.

**Fix.** `I_MPI_` variables are left out if the job is known to be built with another MPI. That includes the host file and the time limits. Going by the job's kind of MPI alone was not taken: it is also "mpich" when no library was found, and [the variable would be ignored again](launcher-variables-are-ignored.md).

**Test.** `test_intels_variables_mean_nothing_to_a_program_of_mpich` in `tests/end_to_end/test_script_sizes.py`.
