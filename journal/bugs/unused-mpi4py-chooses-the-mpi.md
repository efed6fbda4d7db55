# A Python step made a model abort, since that Python had an mpi4py of the other MPI

Found by a model testing scientists' programs. The script ran `./model_$CASE`, and an `after` step made plots.

**Cause.** An installed mpi4py counted for more than a binary among the inputs.

**Fix.** A binary or library among the inputs counts for more if the job's code may spell its name, and never mentions mpi4py.

**Not chosen.** Counting mpi4py only where the code imports it would hand a job that uses it through another package to any stray binary.

**Test.** `test_an_mpi4py_that_is_only_installed_...` in `tests/other_mpis/test_linking.py`.
