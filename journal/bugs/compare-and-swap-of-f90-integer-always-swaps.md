# compare-and-swap-of-f90-integer-always-swaps

**Fixed.** Found by a model testing cells, TCP and images. On a shared window, `MPI_Compare_and_swap` with a type from `MPI_Type_create_f90_integer` always swapped.

**Cause.** `shared_accesses.c` compared as many bytes as `builtin_size` gives, which is 0 for a type that it does not know. The copy of an operand that is also the result
had the same condition, so `MPI_Fetch_and_op` with one variable for both used the old value as its operand.

**Fix.** Both ask the library for the size, and a size of 0 is an error. A first try took the size only of a type that `buffer_describe` calls dense, which these are not.

**Test.** `tests/other_mpis/test_cells.py`, with `swaps.c`.
