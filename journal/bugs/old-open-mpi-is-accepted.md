# old-open-mpi-is-accepted

Found by a model comparing the manual with the checks at submission. Open MPI 3 and 4.0 were neither promised nor refused. No wrong answer was seen: the
only 4.0 at hand, conda-forge's, has no libfabric and was refused for that.

**Cause.** They have the same library name as 4.1 and 5, and were taken for 4.1. `native/fabric/openmpi/` mends that version's faults and reads its objects.

**Fix.** `programs/mpi.py` refuses a library that lacks a symbol which 4.1.0 added, and names `--open-mpi`. With that option a program built with 4.0.5
ran on 5.0.11.

**Not taken.** The file's name shows the version, but a wheel keeps only `libmpi.so.40`. The version in its text can be replaced when it is configured.

**Test.** `tests/programs/test_resolve.py`.
