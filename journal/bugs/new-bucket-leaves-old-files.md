# A move to a bucket leaves the old files under `path` for good

Seen once by a model that tried to break the fix of [new-bucket-lacks-small-chunks](new-bucket-lacks-small-chunks.md), and reproduced by another. They outlast `remove` and every collection.

**Cause.** A server with an `s3_url` lists and deletes only in its bucket. The files are left so that undoing the edit brings everything back.

**Open.** No fix was tried. It would be a second collector, for files and packs that the index no longer names, and with one site those can be the only copy.

**Test.** `tests/known_issues/test_stores.py`.
