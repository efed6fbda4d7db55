# A lock went, or a renamed flag came, before the results

**Fixed.** Found by a model testing the clients and connectors.

**How it showed.** Drivers that waited for `rm lock`, `mv running finished`, a link or a folder all read the last cycle's tiles.

**Cause.** The commit made all removals, folders and links first, and ordered files by their times of modification, which `mv` and `cp -p` keep.

**Fix.** The output says when each name had its content, and every kind of change has its turn. A folder that was moved into place comes whole. See [Order of return](../order-of-return.md).

**Test.** `tests/end_to_end/test_order_of_return.py`.
