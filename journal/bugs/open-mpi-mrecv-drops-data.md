# open-mpi-mrecv-drops-data

Found by a model testing messages and MPI. Under Open MPI 4.1 and 5, `MPI_Mrecv` into a type with holes reported the full count and stored
nothing.

**Cause.** `mtl ofi`, which Towline selects, receives such a message into a buffer of its own and never unpacks it.

**Fix.** `native/fabric/openmpi/matched.c` has the library receive plain bytes, and unpacks them just before the provider reports the
completion. The request stays the library's, so every way to wait for it, test it or free it works.

**Not taken.** Unpacking the library's own buffer would do so twice in a release that has mended this. A generalized request would have to
copy the status and be polled.

**Test.** `tests/other_mpis/test_transfers.py`, the part `messages` of `programs/transfers.c`.
