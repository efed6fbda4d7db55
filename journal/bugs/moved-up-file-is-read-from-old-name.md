# A file that moved up was still read from its old name

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** After `mv run/day1.nc day1.nc`, `fetch` still needed `DIR/run/day1.nc`.

**Cause.** Any address that ended in the file's path was taken for its own copy.

**Fix.** The rest of the address must be one of the job's destinations, which each round now lists. A server cannot resolve another site's links, so
for such an address it only rules out folders below those destinations.

**Test.** `test_a_file_that_moves_up_is_named_by_its_new_copy` in `tests/store/test_delivery_meddling.py`.
