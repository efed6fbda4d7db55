# A step's line reached the script before the files that the rank had written

**Found by** a model testing the clients. `srun ./model | while read day; do cat tiles/$day.* ...` missed up to a third of the tiles, with no fault, and the job completed.

**Cause.** An MPI message carries a stamp of the changes that its sender could have seen. A step's output did not. Only its start and its end waited for files.

**Fix.** `Collected` carries the node's stamp, and the lead passes the pieces on once its own node has applied that much. Output with no new file before it waits for nothing.
A flush on the rank's node would have been shorter to write, but each line would then wait for a round trip to every node.

**Test.** `tests/pilot/test_steps_and_files.py`.
