# mpi-loaded-by-plain-name-fails

Found by a model testing real programs and travelling software. `dlopen("libmpi.so")` gave "file too short", and `libmpich.so` aborted.

**Cause.** The wheel's `libmpi.so` is a linker script, and only names ending in `.12` were mapped.

**Fix.** The script is no longer supplied, and any library whose soname is an MPICH's becomes Towline's. Mapping `libmpi.so` by name was rejected, as it may be Open MPI's.

**Test.** `tests/end_to_end/test_libraries.py`.
