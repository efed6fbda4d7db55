# A static tool, a descriptor in /proc, or a path that goes on past the file evaded the owner's check in /dev/shm

**Fixed.** Found by a model that tested [the earlier fix](shm-owner-check-is-evaded.md) in 41 ways. None showed a program wrong bytes, but each let a result depend on which ranks shared a node.

| Way | Cause | Fix |
|---|---|---|
| `busybox env -i cat /dev/shm/X` read another rank's file on the owner's node. The owner's own `busybox env -i rm` of its file could fail the job. | The proxy told a process's rank from a variable, which the static tool had cleared. | The tracer records the rank when it attaches, and that holds for all that it follows (`RawPaths.rank_of`). |
| `/dev/shm/X/y` got `ENOTDIR` on the owner's node, and `ENOENT` on another. | Only a path that ended directly in `/dev/shm` was reported. | The first name is reported unless it is a folder, which no rank can own (`note_if_in_memory`, `name_in_memory`). |
| `cat /proc/ID/fd/N` read the file through the owner's descriptor. | Opens in `/proc` are not reported. | One of that form is, if it has led to `/dev/shm` (`on_opened` in `native/files/outside.c`). |

On another node `/proc/ID` is not the owner's process at all, so nothing there can tell which file was meant. That is the limit on process ids in `docs/unchanged.md`.

**Cost.** A path below a folder in `/dev/shm` takes one more system call, and a question to the other nodes if that folder is missing.

**Tests.** In `tests/files/test_shared_memory.py`: `test_another_ranks_use_fails_the_job_on_any_node`, and the two tests after it.
