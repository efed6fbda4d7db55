# A script that named a static tool among the inputs was refused

A lead of a model testing unchanged programs. The manual says that static and Go tools which only read do work.

**Cause.** Each binary that a script names was checked as if it were a rank's program.

**Fix.** A static one is refused only if it has an MPI inside, whose ranks would each run alone. Any other is judged as it runs.

**Cost.** A static serial model behind a wrapper script now fails at its first write or checkpoint, and not at submission.

**Test.** `test_a_script_may_name_a_static_tool_but_no_static_mpi_program` in `tests/programs/test_resolve.py`.
