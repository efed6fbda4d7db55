# A removed file kept its room, and the next one filled the disk

Found by a model following earlier leads.

**Cause.** An unlinked file was freed only after two sweeps on every node, and a write that met a full disk did not wait for that.

**Fix.** On a tight disk, removing or replacing a large file waits until all nodes have dropped it. A call that gets `ENOSPC`, or a write
that ends short, has the proxy free unlinked files and cuts, and goes on (`pilot/files/requests/room.py`). Retrying alone was rejected, since the
proxy may meet the full disk first.

The test showed a second fault: a failed write moves the file's time, which failed the job for "raw system calls". With that mended, an
unchecked write to a disk that is really full would have been lost in silence, so the job now fails with the true cause.

**Test.** `tests/files/test_small_disk.py`.
