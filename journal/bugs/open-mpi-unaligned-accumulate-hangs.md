# open-mpi-unaligned-accumulate-hangs

Found by a model following earlier testers' leads. Under Open MPI 4.1, an accumulate of an 8-byte element at offset 4 never returned.

**Cause.** The path that goes word by word swaps the aligned word, and the element lies in two.

**Fix.** That path is off: see [open-mpi-get-accumulate-returns-garbage](open-mpi-get-accumulate-returns-garbage.md).

**Test.** `tests/other_mpis/test_transfers.py`, the part `unaligned` of `programs/transfers.c`.
