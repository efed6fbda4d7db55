# restart-deletes-your-file-in-shm

Found by a model testing the core's checkpoints. A restart deleted a file of the user's that the job only read.

**Cause.** A cut took every open file in `/dev/shm` for the rank's own, and a restore unlinked whatever had the name.

**Fix.** A file there that no rank made is an input like any other outside file. `pilot/image/shared_memory.py` gives each name in `/dev/shm` one recorded owner on the node, and only that owner or its successor removes it. An older image cannot tell, so a file that it only read does without its name where that is taken.

**Test.** `tests/image/test_shared_places.py`.
