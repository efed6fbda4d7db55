# Removing many small jobs from a full disk stopped all deletion there

Found by a model testing the core. After 250 small jobs were removed from a full disk, that server freed nothing more, not even a large
job's files.

**Cause.** Small chunks lie in the index, and a sweep deleted 512 in one commit. That is up to 64 MB of SQLite's log, far more than the
ballast. The failure ended the sweep, and each later sweep began with the same commit.

**Fix.** A commit deletes about 1 MB of such chunks, and is halved if the disk refuses it. Chunks in files go first, and packs are swept
even if no commit of small chunks succeeds. The halving is in the collector and not in `ChunkTable.delete`, since each half must be checked
again for chunks that a writer has used meanwhile. It costs one commit for each MB of small chunks that is deleted.

**Test.** `tests/store/test_sweep_of_a_full_disk.py`, in which the refusal of the disk is simulated.
