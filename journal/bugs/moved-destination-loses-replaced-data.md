# A destination that was moved lost replaced data

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** The user moved the destination and left a link. The job renamed a dropped file and wrote a new one under the old name, and the
delivery overwrote the only copy.

**Cause.** The pieces to keep were found by comparing an address's old text with the new real path.

**Fix.** They are found by their digests, and their addresses are compared only after links are resolved. A kept piece is deleted only after the file
at its place has been read.

**Test.** `test_replaced_data_is_kept_in_a_destination_that_has_moved` in `tests/store/test_delivery_meddling.py`.
