# A restarted server could count a chunk that its node had not written

Found by a model that read the carried copy. It was in no release.

**Cause.** Two things met. Each run of a server numbered a node's errands from 0, and a node that is frozen over the restart goes on under its old name. So its answer to
the old errand 1 was taken for the new one's. With real servers that was seen to happen. Those errands were for different chunks, so the node was only dropped. For the same
chunks, the server would have had the pack finished at once. And a pack's table took a chunk in *before* the write, so the table would have matched, and a hole would have been indexed as a hashed copy.
The whole chain was not provoked with real servers, only each half.

**Fix.** Errands are numbered from a random start, and a chunk enters the table only once it is written. Either is enough.

**Tests.** The first two in `tests/store/test_carried_packs.py`.
