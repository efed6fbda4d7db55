# A lock on a file outside excluded no rank on another node

Found by a model testing real programs. With `flock "$0"` in a brought script, half of the updates were lost.

**Cause.** Locks on files that are not the job's went to the kernel alone, which locked that node's copy.

**Fix.** `flock` on such a file takes its turn among the nodes as in the working directory, under the file's lasting number. A node
answers from its processes' descriptors (`pilot/files/outside/outside_locks.py`). `fcntl` locks need nothing, since no descriptor there can write.

A trial lock, as for the job's own files, was rejected: on a file system that nodes share it meets the asker's own lock, and it makes
HDF5's non-blocking lock in another job fail. `/proc/locks` hides a lock whose taker has exited, inside a container. Files in `/dev/shm`
and below `TOWLINE_WRITABLE` keep the kernel's locks: they stay on their node, so one winner for each copy is what a script needs.

**Test.** `tests/files/test_outside_identities.py`.
