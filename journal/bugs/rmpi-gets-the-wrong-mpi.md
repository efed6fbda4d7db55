# A module that is built with Open MPI got MPICH, and aborted with no cause

Found by a model testing scientists' programs, with Debian's Rmpi. The job failed with "Invalid communicator", as if by its own fault.

**Cause.** Submission cannot see what an interpreter will load, and then chooses MPICH. Its symbols come first, so it got Open MPI's handles.

**Fix.** `MPI_Init` looks at the libraries that its caller is linked with. If one is Open MPI, the job fails and names `--open-mpi`, with which it runs.

**Not chosen.** Failing when Open MPI is loaded would turn away a job that imports a parallel h5py and uses it serially. Reading R's scripts would mend
one language.

**Test.** `test_a_module_of_open_mpis_that_no_submission_can_see_...` in `tests/other_mpis/test_on_one_machine.py`.
