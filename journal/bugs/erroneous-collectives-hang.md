# erroneous-collectives-hang

Found by a model running MPICH's own test suite. `noalias`, `noalias2`, `noalias3`, `bcastlength`, `gatherlength` and `alltoalllength` failed or hung.

**Cause.** Towline's collectives did not check for an input that is the output, and an alltoall of that kind was not safe. A rank whose own two sizes differed left the call without taking part, so the others hung. A rank that passed on a truncated broadcast hid the error.

**Fix.** Such an input is an error for programs that were built with MPICH, and is copied first for the others. A rank with differing sizes takes part, and then reports. Truncation travels with the data.

**Test.** `tests/other_mpis/test_habits.py`, `aliases` and `wrong_lengths`.
