# open-mpi-get-accumulate-returns-garbage

Found by a model testing messages and MPI. Under Open MPI 4.1, `MPI_Get_accumulate` returned garbage for derived types and for the tail of a
long array.

**Cause.** A piece of up to 32 elements goes word by word, and is then unpacked from a pointer that has been stepped past it.

**Fix.** `osc_rdma_network_max_amo` is 0, so each accumulate is a get and a put under the target's lock. That alone would have made a new
bug: an 8-byte `MPI_Compare_and_swap` takes no lock, and could fall between the two, as in any queue lock. So `openmpi/transfers.c` marks the
window as seeing any mix of operations, and swaps take the lock too. The setting applies at every level, since it changes nothing on the
wire.

**Not taken.** Splitting the call into pieces of a predefined type: their offsets need not be multiples of the target's unit. Correcting the
pointer in `opal_convertor_unpack` would depend on the release.

**Test.** `tests/other_mpis/test_transfers.py`, the part `accesses` of `programs/transfers.c`. The part `swaps` mixes swaps with fetches.
