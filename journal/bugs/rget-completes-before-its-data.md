# rget-completes-before-its-data

Found by a model testing messages and MPI. Under MPICH, `MPI_Rget` into a column completed with the column untouched.

**Cause.** With holes at the origin and large blocks at the target, MPICH reads into pack buffers, and unpacks them only at the next flush.

**Fix.** `native/fabric/mpich/windows.c` gives the target's type a hole at its end, and `MPIR_CVAR_CH4_IOV_DENSITY_MIN` is as high as it
goes. MPICH then uses its own handlers, which end the request with the data. From 2 GiB on no type counts as sparse, so there the call also
flushes.

**Not taken.** The variable alone does nothing: a type without holes has the highest density. At 0 it makes one access of each block. A get
and a flush would make the call wait for its target. Staging the bytes under a request of ours would let a flush return before they were
unpacked.

**Test.** `tests/other_mpis/test_transfers.py`, the part `accesses` of `programs/transfers.c`.
