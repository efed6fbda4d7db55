# restore-takes-live-writable-file

Found by a model testing the fix of `writable-file-comes-back-empty`. Two members that moved onto one node both read one's `/tmp/local/scratch`.

**Cause.** A restore set any other file of that name aside, also one that a running job had open.

**Fix.** It asks for a lease first, and leaves a file that is in use alone. The restore is then tried again until the other has ended. What a restore has made stays open until its ranks have it, so two at once see each other.

**Test.** `tests/image/test_shared_places.py`.
