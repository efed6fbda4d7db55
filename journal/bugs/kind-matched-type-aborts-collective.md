# Under Open MPI, a broadcast of a type from `MPI_Type_create_f90_real` aborted

**Found by** a model testing the clients.

**Cause.** Towline looks into a derived type, and frees the parts that it is given unless they are named. The three types that are matched to a Fortran kind have no name, but are predefined too.

**Fix.** `IS_PREDEFINED` covers them. The check of `external32` had the same mistake, by reading, and uses it too.

**Test.** `tests/other_mpis/test_habits.py::test_a_collective_takes_a_type_that_is_matched_to_a_kind`.
