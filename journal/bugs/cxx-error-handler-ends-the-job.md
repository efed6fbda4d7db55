# cxx-error-handler-ends-the-job

Found by a model running MPICH's C++ tests, seven of which failed. `Create_errhandler` of the old C++ bindings ended the job, as the manual admitted.

**Cause.** The bindings of MPICH 4 and Intel MPI hand the library a function that turns a handle into an object. MPICH 5 has no call that takes it.

**Fix.** Towline now calls every handler itself ([handled-error-returns-success](handled-error-returns-success.md)), and does so through that function.

**Test.** `tests/other_mpis/test_habits.py`, with `programs/handlers.cpp`.
