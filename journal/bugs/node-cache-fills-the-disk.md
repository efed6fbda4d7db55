# node-cache-fills-the-disk

Found by a model testing stress and the scheduler. The sixth job with a new 20 MB file failed on a node of 200 MB.

**Cause.** Nothing deleted a node's bundles.

**Fix.** Before a bundle is unpacked, idle ones are deleted: all but four, or all if the disk is over half full.

**Test.** `tests/programs/test_judging.py`.
