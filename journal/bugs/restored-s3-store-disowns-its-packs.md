# A store with an older index said that it lacked every pack written since

Found by a model testing the operator's tools. An S3 store's `path` was put back from a backup, and a job was released before the first audit had ended. It failed as "destroyed",
with all its data whole in the bucket.

**Cause.** Only a new index took in the packs that it found. An older one left them for the end of the next sweep, and was sure of itself meanwhile. The same held for packs on a
disk, and for packs that an audit found again after a file system had been away.

**Fix.** Each listing reads the tables of the packs that the index does not know, and a starting server is not sure until it has. Such a pack is indexed as soon as somebody asks
for one of its chunks, and until then those chunks are in doubt.

**Options.** Indexing them all at the start would also take in a pack that a node has yet to hand over, which is to be left alone while its hold lasts. Only holding the chunks in doubt
would wait for ever: a manifest in doubt stops the very sweep that indexes its pack.

**Test.** `test_an_older_index_never_disowns_the_packs_written_since` in `tests/store/test_packs.py`.
