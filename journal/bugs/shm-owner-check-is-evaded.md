# Two ways to another rank's file in /dev/shm do not fail the job

Open. Found by a model that tested the rule that each name there has one owner (`pilot/files/shared_memory.py`).

**How it shows.** With two ranks under `towline run`, `cat /dev/shm/X` of the other rank's file fails the job, as it should. `cat /proc/self/root/dev/shm/X` and `LD_PRELOAD=/dev/shm/X` end well.
On two hosts the file would be missing, so the result depends on placement. The loader only warns of a preload that it cannot find.

**Cause, from reading the code.** `note_if_in_memory` (`native/files/outside.c`) goes by the path's prefix, and the loader opens a preload before that library is in place.

| Option, by reasoning | Why not yet |
|---|---|
| Take `/proc/ID/root` off a path | It needs C, on the way of every call with a path. |
| Check the names in `LD_PRELOAD` at `exec` | It needs C too, and `LD_LIBRARY_PATH` would need the same. |

**Test.** `tests/known_issues/test_indirect_ways.py`.
