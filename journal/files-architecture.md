# The working directory: a log in shared memory, and no state per descriptor

The prototype sent every open, close and scattered write to the Python proxy, at about 120 us a call: 2,000 small files took
0.51 to 0.70 s against 0.07 s. The target is three times native, so no common call may wait for the proxy. Figures below are
from real processes; the current ones are in `journal/figures/files.md`.

## Choices

**The process makes the call and logs it.** Each node has a real directory. A table in shared memory, keyed by inode, says
whether a file may be used without asking. That gave 1.3 to 1.5 times native on one node at the first try.

**No table of descriptors.** The prototype kept one, and had to follow dup, fork and exec; glibc's `posix_spawn` would have
corrupted it from the vfork child, and a restore would have had to rebuild it. An `fstat` on every read and write removes all
of that. It costs about 0.4 us on a read. See the last section for writes.

**A restore builds a fresh directory.** The design spoke of an undo log. But each epoch needs fresh inodes anyway, so old bytes
are needed only between a cut and the end of its store. They are set aside on demand, and nothing is ever undone.

**One order from one hub**, the job's first node. Lamport stamps on extents were worked out and dropped: neighbouring extents
with different stamps cannot be joined, so a log file grows by one extent a line. With a total order, a node applies a remote
change and then redoes its own unconfirmed ones.

**One token for names, with a shared mode.** A token per name, as in the prototype, costs a round trip for every new name. One
exclusive token would make every dump pass it round all nodes. So plain creation needs only the shared mode, in which no name
is removed and a file's id is a hash of its directory and name: two nodes that create one name get one file.

**The same path everywhere: `/dev/fd/800/work`.**

| Option | Why not |
|---|---|
| Bind mount | Needs user namespaces. |
| A symbolic link at a fixed path | Several nodes and jobs share a machine, and `realpath` gives the node's own path away. |
| Rewriting paths in each call | Misses the dynamic loader, `#!` lines and the targets of `ln -s $PWD/x`. |

With an inherited descriptor the kernel resolves the path for everyone. Only `getcwd`, `readlink` and two `lstat`s must pretend.

**Writes outside fail the job at once.** Allowing them and refusing later checkpoints is friendlier, but a restart from an
earlier checkpoint would still repeat an append in silence. They are judged at the change and not at the open, because gfortran
opens every input for writing if it may.

## Wrong guesses

- *Locks can ride on the token.* mpi4py's MPI-IO tests take a lock for most operations: 48,000 in 30 s, each a call to the
  proxy, with nodes taking turns although their files were unrelated (17 s spent in those calls). With a right to lock for
  each file, 1,600 calls and 2.4 s remained on the busier node. Waiters could also keep the token from the lock's holder.
- *Close-to-open is enough.* A model that flushes, passes a barrier and reads works on every cluster file system. Claims made the
  stronger rule free for private files, and removed the need to notice close and exit at all.
- *`stat` can stay native.* `tar` said "file changed as we read it", because fetching moved the change time. gfortran and HDF5
  keep inode numbers in memory, and a file system's directory offsets mean nothing on another. All three are now the job's own.
- *`dlopen` is harmless in a constructor that runs first.* It ran glibc's initializer with no environment.
- *The pause cannot grow, since freezing is O(1).* It was 51 to 69 ms at 20,000 files against 21 to 24 ms. Python's collector
  walked seven objects a file, and a full pass tended to fall in the cut. With one object a file, such a pass fell from 12.5 to
  0.9 ms.

## Small files on two nodes

| Design | 2,000 files, times native (busy machine) |
|---|---|
| Placeholders, fetched 128 at a time | 7.8 |
| Content of files up to 16 KiB travels in the log | 3.9; 2.8 to 3.4 on a quiet one |

Across sites the limit is 1 KiB, since the hub sends a copy for each node. `files-speed.md` goes on from here.

## Small writes

A 4 KiB write costs 3.5 us, and twice that here. Added cost, each measured alone in a C loop on kernel 7.3 and ext4:

| Call | us |
|---|---|
| `fstat` before and after | 1.6 to 2.0 |
| `statx` without times, in its place | 0.6 |
| Blocking and unblocking signals | 0.4 to 0.6 |
| `F_GETFL` and `lseek` | 0.3 to 0.5 |
| Two `gettid`, for the locks | 0.1 to 0.5 |

Reading the time makes the kernel stamp the next write finely, which dirties the inode again. Without it the best case would be
about 1.5 times native, still a miss, and the exact time is what finds a raw write that a later ordinary one would hide. That held
until the kernel was made to stop raw writes: see `files-speed.md`.
