# A spawned process hung just after a move

Fixed. A cut could save a process inside the constructor of Towline's own library, and that process was then restored without the node's tables. It could hit any process that was starting at a cut: a rank,
a spawned process, or any command of a batch script.

## What was seen

`tests/end_to_end/test_spawned_processes.py` failed once, on a loaded machine. One second after a restore a cut began, and failed with "sh did not stop within 20 s". That `sh` is the shell that starts each spawned
process. The job had not ended 280 s later, and nothing else was logged.

| Guess | What was done | Result |
|---|---|---|
| The test fails often enough to be caught again | 60 runs, five at a time, under load | All passed |
| A shell that is saved while it starts cannot be restored | 134 holds and releases of jobs that spawn with no pause | No hang. The guess was right, and the window too small for that |
| The first spawn at a new site hangs | Over 80 such moves, each in a new lab | No hang |
| The shell waits for a request about the job's files | Read | Those are answered within 20 ms, so it could have been parked |
| A late `remove_reader` takes the reader of a reused descriptor | Read every call, twice | None found |
| The park signal makes a finished `recvfrom` run again | Read `continuation.c` | It does not |
| The answer to `exec`'s question was lost in `sendto` | Read, and tried with a small buffer | A real bug, below, but it needs far more than three processes |

## How it was found

The failed test's lab had been kept, and its store still held the checkpoint from which the job had resumed. That was 1.1 MB smaller than the others, which suggested a process that had not yet loaded MPI. The manifests are
in the store's `index.sqlite`, and one of the three spawned processes was indeed `dash`. Its pages were decoded, and searched for a signal frame by the segment registers. With the copies of the libraries in the same checkpoint,
the frame and the stack gave `set_up` → `files_start` → `shim_on_restore`, at the instruction before the hook is counted.

So the process had mapped the file table and the table of mounts, and had marked both to be left out of images. It had not yet given the hook that maps them again and raises the seccomp filter. It came back with
both tables full of zeros. That instruction is the first write to its page, and a signal that comes during a page fault is delivered there, which makes a window of a few instructions some microseconds wide.

A program that takes the park signal at that point spins for ever after its first restore, every time. Reading the stored image took a few minutes, after some 270 runs had shown nothing: it should have come first.

## The fix

- The constructor sets the park handler last. Until then the signal is ignored and the proxy repeats it, as during `exec`. That also closes the like windows of `note_pid`, `note_node` and the hooks of `dlopen.c`.
- `shim_on_restore` and `shim_on_cut` counted a slot before they filled it, and the launcher calls the first outside any no-cut section. A restore in between would have called a null pointer. Both are now such sections.
- Both datagram sockets of the proxy dropped an answer on any error of `sendto`. Unread answers count against the sender's buffer, 208 KiB by default, so a wide node whose processes wait for a core could fill it,
  and a process would have waited for ever. The answer is now sent again.
- A process that has missed every cut for five minutes restarts its job, whatever the cause. Before, only one that was suspended or waited in the kernel did. The limit is long because a sound process may wait for a large
  library from another site. Its cost: a program that blocks all signals behind the C library's back for that long, late in its run, used to run on without checkpoints, and now restarts and in the end fails with that cause.
- Each time that a process does not stop, the proxy logs the node, and each thread's state, blocked signals and system call.

An image that an earlier release took in that window keeps its old C, and cannot be mended.

**Tests.** `tests/end_to_end/test_cut_at_start.py` hangs without the fix. `tests/image/test_unparked.py` and `tests/net/test_datagrams.py` have the rest.
