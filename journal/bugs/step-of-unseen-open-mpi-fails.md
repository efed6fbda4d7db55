# step-of-unseen-open-mpi-fails

Found by a model. `mpicc.openmpi h.c -o new && mpirun -n 2 ./new` in a batch script gives the step status 1, and each rank prints the remedy, `--open-mpi DIR`. A script without `set -e` goes on, and the job completes.

**Cause.** A job has one MPI, chosen at submission from the programs that can be seen there. The rank ends in the fabric's `die`, which exits with status 1 and has no way to fail the job.

**Fix.** Submission looks further, in `programs/step_programs.py`. It brings the programs below the paths that a batch script names, if a word of the script could be their name or they are MPI programs directly there,
and MPI programs that a text input names in full. If it still has seen no MPI, it looks inside the smallest archives among the inputs, and then at the compiler wrappers that the script names.
A program of another MPI that all this misses leaves a note before it ends, and the job fails with the remedy.

| Rejected | Why |
|---|---|
| An MPI for each step | Every batch job would have to bring an Open MPI in case it needs one, and nothing says which. |
| Going by the submitter's `mpirun` | Debian's is Open MPI's whatever the model was built with, and it would change how steps without MPI end. |
| Failing at the `exec` | Tools such as `ncdump` are linked with an MPI that they never start. |

**Test.** `tests/end_to_end/test_step_programs.py`.
