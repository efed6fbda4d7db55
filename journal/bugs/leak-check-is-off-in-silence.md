# leak-check-is-off-in-silence

Found by a model running the known bugs. A leaking program that was built with the address sanitizer exited 0.

**Cause.** The search for leaks was off, since it blamed sound programs for what glibc loses on locales.

**Fix.** It is on. Suppressions cover that and the MPI libraries, and what `MPI_Init` and `MPI_Finalize` allocate is excused. That left the loader's own memory: the sanitizer finds the loader by `AT_BASE`, which is 0 when a job's loader is started as the program, so `getauxval` now gives it.

**Test.** `tests/other_mpis/test_habits.py`.
