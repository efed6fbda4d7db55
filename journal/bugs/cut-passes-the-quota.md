# Packs that were not yet handed over took a store to four times its quota

Found by a model following up earlier testers' leads. A cut of 180 MB from four nodes kept stores with a quota of 100 MB at up to 434 MB.

**Cause.** A pack counts only once it is handed over. The first node's allowance was half the free room, a node could have any number of packs under way, the
allowance never fell below 4 MiB, and refused packs stayed until a collection.

**Fix.** An allowance is a sixteenth of the node's share of the free room, and a node runs at most two packs ahead. Below 4 MiB it gets none, and writes through the
servers, which count each byte before it is written. A refused pack is deleted at once. Deleting alone was my first try, and left 70 MB under a quota of 63.

**Limits.** A node that stalls with an allowance, while others fill the store, may still write two packs when it wakes. They are refused and deleted. Reserving the
allowances would close that, but cuts that do fit would then fail for room that idle nodes hold.

**Test.** `test_tries_to_store_an_output_take_its_room_only_once` in `tests/store/test_packs.py`.
