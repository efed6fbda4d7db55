# A restart overwrote a counted record, and no copy was kept

Found by a model running the known bugs. The first record of a direct-access history was replaced, and the file then grew.

**Cause.** A loss of under a tenth in a file that grows was taken for an updated header.

**Fix.** The tenth is gone: any lost byte keeps the copy. A program that only updates its header, as NetCDF does, now gets a copy that it does not
need. The stores share its chunks, but a fetch writes it. See [restart-sets.md](../restart-sets.md#copies-without-guesses).

**Tried and rejected.** Keeping only the overwritten ranges: no tool could read such a copy.

**Test.** `tests/files/test_restart_sets.py`, `test_no_way_of_starting_anew_loses_records`, whose rows for an updated header and a late removal used
to assert that nothing was kept.
