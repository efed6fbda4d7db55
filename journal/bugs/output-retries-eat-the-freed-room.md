# A job that waited for room filled all freed room with copies of its own output

Found by a model testing storage and the control plane. With a quota of 200 MB and an output of 130 MB, the job stayed paused with every other job removed, and
the disk held 378 MB.

**Cause.** Each try wrote the whole output as new packs, under one hold that lasts as long as the incarnation. Refused packs stayed too, in no count.

**Fix.** Later tries have a number of their own and go through the servers, asking each what it has, so the tries add up to one copy. A node has a refused pack
deleted once it has sent its chunks the other way. The server cannot do that at the refusal, since the node still has to read the pack back, and another server may have room.
See also [cut-passes-the-quota](cut-passes-the-quota.md).

**Options.** A hold for each try frees nothing, since a listed hold covers all later ones, and it would throw away each try's progress.

**Test.** `test_tries_to_store_an_output_take_its_room_only_once` in `tests/store/test_packs.py`.
