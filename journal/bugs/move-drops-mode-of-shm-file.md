# move-drops-mode-of-shm-file

Found by a model testing the core's checkpoints. A tool kept in `/dev/shm` could not be run after a move.

**Cause.** The image held only names and bytes.

**Fix.** It also holds the mode and the time of change, which are set once memory is filled.

**Test.** `tests/image/test_shared_places.py`.
