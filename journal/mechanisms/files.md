# The working directory, call by call

All ranks of a job, at all sites, see one directory. It starts as a copy of `--input`, moves with the job, and goes back with
the ranks' memory when the job resumes from a checkpoint. What it holds at the end is the job's output.

| Path | Is | In the output |
|---|---|---|
| The input directory's own absolute path, and `$PWD` | The working directory. `/dev/fd/800/work` is a link to it. | Yes |
| The targets of its links | Copies that travel with it. | Yes |
| `$TMPDIR`, `$TOWLINE_SCRATCH` | Shared and rolled back in the same way. | No |

These paths are the same on every node and after every move, with or without user namespaces. [paths.md](paths.md) says how
links and absolute paths behave, and how the files come back.

## What ranks can rely on

**A rank sees every change that came before it.** If a rank changes a file and then sends a message, releases a lock or
changes another file, any rank that observes the second step also sees the first. That holds through any chain of other
ranks. A file need not be closed or synced first; only the program's own buffers must be flushed. This is stronger than
close-to-open consistency.

| Use | Across nodes |
|---|---|
| `O_EXCL`, `mkdir`, `rename`, `unlink`, `link`, `symlink` | Atomic: exactly one of several racing ranks wins. |
| `O_APPEND` | Atomic: no write is lost or torn. |
| Disjoint ranges of one file | Right to the byte. Where unordered writes overlap, all nodes end with the same bytes. |
| `fcntl`, `lockf`, OFD and `flock` locks | They exclude ranks on all nodes, end with their process, and survive a restart. A signal ends a wait as usual. |
| Modes, hard and symbolic links, holes | Kept. A removed file's link count is 0. The count of blocks is that of the 4 KiB pages with data, on every node. |
| A process that is killed inside a call | All nodes see the same part of what it did. |
| Modification, change and birth times of files and directories; access times that a program sets | Kept; before 1677 and after 2262, to the second. A later change has a later time, even if the nodes' clocks differ. The output has the modification times. |
| Inode numbers, and the order of a listing | The same on every node and after a move. |
| A read-only mapping | Shows what other nodes write later too, in their order, also after a move. |
| Programs, interpreters and libraries | `exec` and `dlopen` get the present content, whatever the file is called. While a dynamically linked program runs on any node, opening its file for writing gives `ETXTBSY`. |
| `$TMPDIR` | May be removed and made again. |
| A file that is unlinked while open; `tmpfile` | Usable until closed, also through restarts. |
| MPI-IO, HDF5 (also parallel), NetCDF-4, Fortran direct access | Tested across three sites and restarts, with the files held open. |

A process with no lease waits before it changes any file.

Differences from a local disk:

- `fsync` returns at once. Data becomes durable with the next checkpoint.
- A deadlock between `fcntl` locks gives `EDEADLK` after about two seconds, not at once. `F_GETLK` gives no process or range for a
  lock on another node.
- A read moves the access time as under `relatime`, but other nodes see that only after a move. Owners are not kept.
- An input starts with all its times equal to its modification time.
- A listing that is under way may still give a name that has been removed since it began.
- A hard link to a file outside makes a copy, or above 256 MiB a symbolic link. A write through either fails the job. A change of the copy's mode or times is the copy's alone. To one that the job may change, it gives `EXDEV`.
- The working directory itself cannot be removed: `rmdir` gives `EBUSY`.
- Extended attributes, reflinks, hole punching, `RENAME_EXCHANGE`, `sendfile`, `splice` and `copy_file_range` return the error
  of a file system that lacks them, and `io_uring`, `io_setup` and `openat2` that of an old kernel. The usual tools fall back.
- A Unix socket in the directory exists only on its node, until the next move, or until another node removes its folder or takes its name.
  No core files are written.
- A setuid program gains no privileges.

## What is refused

Each of these fails the job, with a reason that names the file.

| The program | Instead |
|---|---|
| Changes a file outside the two directories | Name its directory with [`--writes`](paths.md#directories-that-the-job-writes), use `$TMPDIR`, or see below. |
| Uses a named pipe in two cells, or writes or maps a file that another node has mapped for writing | See [pipes, mappings and TCP](../pipes-mappings-and-tcp.md). |
| Makes a device there | Use those in `/dev`. |
| Gives an `O_TMPFILE` file a name | Use a temporary name, and rename it. |
| Changes a file without the C library: a static or Go program, or raw system calls | Link it dynamically. |
| Makes more than 2.2 million files and directories, or 750,000 if an earlier release started it | Remove or pack some. |
| Uses another rank's file in `/dev/shm`, or its named semaphore | Use `$TMPDIR`, or lock a file. |
| Reads a file outside that differs between nodes, or has changed since before a restart | See below. |

Each node needs disk for what its ranks write or read, or the job fails and says so. A removed file's room can be used at once. If
there is no room for the old bytes that a checkpoint still needs, the writer waits until they are stored. The checkpoint is given up
if that has not begun within 2 s, or stalls for 20 s.

## Static programs, Go programs and raw system calls

Every process of a job runs under a seccomp filter, which needs no privileges. File calls that do not come through the C library
never change anything outside unnoticed, and tools that only read do work.

Towline also decodes each program and library before it is loaded, to find system calls that are written in assembly. It does not see code that is made at run time. Such a call for the host's name gives the node's. One for a user id, made after a move to another account, sends the job to another site.

| A binary that | Result, unless the job has `--raw-calls allow` |
|---|---|
| Is dynamically linked, and has such a call for process ids, signals or the current directory, or one whose number its code does not show | The job is refused, or fails when the binary is loaded. glibc, the sanitizers and Go programs are exempt. |
| Has such a call on a file | It keeps off kernels before 5.8, and off a site whose loader makes that call at the same offset in its page. |
| Is a static or Go program | It keeps off nodes that forbid `ptrace`. |

A job that no site can take so fails with the cause. With `--raw-calls allow` it runs, and such calls may see the node's own ids and files, as the rest of this section says.

| Such a call | Linux 5.8 and later | Older kernels |
|---|---|---|
| Changes something outside | Is stopped. The job fails, and names the file. | Its process is killed by `SIGSYS`, and the job fails. |
| Opens `/dev/null` for writing, or changes a place in `TOWLINE_WRITABLE` | Works. | The same as above. |
| Opens a file outside for reading and writing | Gets `EROFS`. | The same as above. |
| Makes, removes or renames a file in the working directory | Fails the job before any checkpoint or output counts, unless it was undone. | The same as above. |
| Writes to one of the job's files | Is stopped. The job fails, and names the file. | Fails the job before any checkpoint or output counts. |
| Looks for a path, or opens it for reading | Finds [what the submitter had](paths.md#static-and-go-programs), or fails the job. | See [paths.md](paths.md#static-and-go-programs). |
| Reads one of the job's files, or maps it | Waits for the content, and takes a trip to the proxy. | See below. |

Before a static or Go program starts, the whole directory is brought to its node. A 32-bit program is killed at once.

An older kernel cannot hold up a raw read. If it hits a file whose content is still elsewhere, the access time on the node's disk shows
that, and the job fails before any checkpoint or output counts. If that disk is mounted `noatime`, the node instead keeps all of the
job's files whole and current, which costs disk and traffic. The job also fails if another node writes to a file that a raw
system call has mapped. One case is left on older kernels: if the node has also read that file through the C library since it last changed,
such a mapping keeps the old bytes.

## Files outside

Nothing outside rolls back or moves, so a restart would repeat an append or lose a temporary file. A change there, or opening a file
there only for writing, therefore fails the job at once. A file that is opened for reading and writing, as gfortran opens its inputs, gets a
descriptor that can only read. The exceptions:

| Place | Effect |
|---|---|
| `/dev`, `/proc`, `/sys`; runtimes' objects in `/dev/shm` | Allowed. |
| Any other new file directly in `/dev/shm`, or a named semaphore | Allowed. Its name belongs to the rank that made it until it is removed, and the file moves with that rank. If any other rank or step, on any node, opens, tests, renames or removes it, the job fails. A listing shows all ranks' names, so a glob or `ls -l` that reaches another's fails too, as does a static program's listing. A file that a step of a batch script leaves behind keeps its name taken until the job ends. Put the rank in such names. For a copy on each node, name `/dev/shm` in `TOWLINE_WRITABLE`. |
| A cache that its owner makes again: `__pycache__`, Julia's `compiled/vN.N`, and below `.cache` those of fontconfig, matplotlib, pip, CUDA and [about 45 others](../../src/towline/protocol/software.py) | The call fails as on a read-only disk, and the job goes on. An empty `.cache` or `.config` may be made. `NUMBA_CACHE_DIR` lies in `$TMPDIR`, unless `--env` sets it. |
| Below a directory in `--env TOWLINE_WRITABLE=DIR:DIR` | Allowed; with several users, only [where the operator allows it](../../docs/security.md#privacy-between-users). Changes are repeated after a restart, and stay where they were made. What is read there is not compared. What went with the job still cannot be changed. A restore on a node that lacks an open file or current directory there makes it again, with up to 1 GiB of content; a larger file must be there. Another file of that name is kept as `NAME.before-restore-*`, and the restore waits while a program has it open. A file that is only appended to is never set aside, and is brought up to date if it lacks only the end. |

Device and inode numbers and the order of a listing are the same on every node and after a move, so mount points are the submitter's. A `flock` lock excludes ranks on all
nodes, except on a file in `/dev/shm` or below `TOWLINE_WRITABLE`, where it reaches as far as that file does.

What [went with the job](software.md) is read as it was at submission, with its times, modes and links. Any other path is the site's, and must give the same bytes on every node and after every restart, or the job fails and names it. The first
open on a node waits while the whole file is read and compared. A job that reads more than 100,000 such files fails. The site's [commands](software.md#a-sites-commands) are compared too.
Its libraries and what [describes the machine](software.md#what-did-not-go) are not, nor is what a site's own program reads in its installation, `/usr` or `/etc`. Link to a large input from the input directory: it then travels, and only what is used is read.

## What costs time

| Use | Cost on more than one node |
|---|---|
| Creating or writing a file | No wait. The next message to another node is received once the change has arrived there too. |
| Writing again to a file that only one node uses, such as a log | None. |
| `O_EXCL`, `mkdir`, `rename`, `unlink`, links; appending to a shared file | Up to two round trips, unless this node also did the last such operation. Nodes take turns of up to 0.1 s. |
| A lock | Up to two round trips, unless this node was the last to lock that file. |
| `mmap` | One round trip, the first time on a node. From then on, other nodes' writes to the file are brought before their next message. |
| Overwriting a write of over 1 KiB, in a file that another node has mapped since the last move, even briefly | Up to two round trips, until that node has the earlier bytes. |
| The first look at another node's file in a job of over 8 nodes, or at one of over 10,000 that a job starts or resumes from | 0.3 ms, or 0.1 ms a file in a listing. That holds on one node too. |
| The first read of what another node wrote, or of an input | One round trip. Larger and larger pieces are then read ahead, as are neighbouring small files. |

Inputs are read from the site's one copy, only where and as far as ranks read them. [performance/files.md](../../docs/performance/files.md) has the figures.

## How it works

Each node knows every name and size, and has a real directory with what was needed there. The library in `native/files/`
makes each of glibc's file calls on that directory and logs it in shared memory. It asks the proxy only when a table there says that it must.

| In `pilot/files/` | Does |
|---|---|
| `replica/` | Knows who holds each byte, reads this node's log, applies other nodes' changes to the disk, and audits that disk. |
| `coherence/` | Gives all nodes one order of changes, fetches missing content, and makes names, appends and locks atomic. |
| `requests/` | Answers the processes that must ask, and finishes a change that one was killed in. |
| `cuts/` | Freezes without copying, packs new bytes into chunks, packs again what is left of a chunk that is under three quarters in use, and rebuilds the directory. |
| `tracing/` | Intercepts the calls that bypass the library, and gives them the job's paths, ids and signals. |
| `outside/` | Judges changes outside, compares what is read there, and gives those files lasting inode numbers and locks. |
| `owner/` | Shows the files to the job's owner, adds those that are put, and drops those that are delivered. |

A cut stores only the bytes, and the pages of the listing, that have changed since the last one. A restore makes a fresh directory.

Every cut fails the job if a file on a node's disk was made, changed or removed behind its back. Among many files, `inotify` says where to look. All are looked at
on a shared file system, on a kernel before 5.8, and once a raw call has used a path in the job's directory.

## Testing

`tests/files/against_stock.py` runs seeded random file programs under `mpiexec`, and through real proxies with cuts, moves and kills. Each
rank's output and the final directory must be equal. The tests run four seeds. For more:

```sh
.venv/bin/python -m tests.files.against_stock FIRST_SEED COUNT
```
