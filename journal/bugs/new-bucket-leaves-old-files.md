# A move to a bucket leaves the old files under `path` for good

Seen once by a model that tried to break the fix of [new-bucket-lacks-small-chunks](new-bucket-lacks-small-chunks.md), and reproduced by another. They outlast `remove` and every collection.

**Cause.** A server with an `s3_url` lists and deletes only in its bucket. The files are left so that undoing the edit brings everything back.

**Fix.** A server refuses to start with an `s3_url` if its `path` has a `chunks` folder, and names two remedies. That also made the code needless which moved small chunks
from the index to the bucket. The other option was a second collector, for files and packs that the index no longer names. With one site those can be the only copy.

**Test.** `tests/store/test_s3.py`.
