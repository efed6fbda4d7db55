# A full disk kept an upgraded store server from starting

Fixed, and never released. Found by a model that tested the migration to index version 3.

**How it showed.** An index of version 2 lay on a file system with no free block. Opening it failed with "database or disk is full". Nothing was lost, but the server could serve nothing, and
`towline remove` could not make room, since only a running server deletes chunks.

**Cause.** An index that is up to date opens without a write. The migration needs a few pages, and did not use the ballast that is set aside for such a commit.

**Fix.** The migration commits through the ballast, and is rolled back before each new try. An index of version 1 has no ballast, so its disk still needs free room.

**Test.** `test_an_index_of_an_earlier_release_opens_on_a_full_disk` in `tests/store/test_disk_errors.py`, on a real file system of 8 MB.
