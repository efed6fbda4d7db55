# Making file calls as cheap as before the submitter's paths

**Problem.** Mapping the submitter's paths (`submitters-paths.md`) had made `stat` of a missing file, a directory, a path with `..` or a path
outside about three times as slow as at `e28670a`. Opening a file cost a third more, and 2,000 small files 6 to 11% more. The figures here are from
real processes on an idle machine of 8 cores, unless they say busy. The current ones are in `journal/figures/files.md`.

## The extra system calls

The mapping asked the kernel three things again and again: where the current directory is, whether a name is a link, and what an open would reach.

| Question | Now answered by | Kept right by |
|---|---|---|
| Is the current directory in a mount, and how deep? | A value for each thread | A count of `chdir` calls, and one of renamed directories. A raw `chdir` turns it off for the node. |
| Can this name be one of the job's links? | A table of 65,536 flags, by the name's hash | Setting the flag before a link gets the name, and never clearing it |
| Does this path outside need rewriting? | A cache that the node's processes share | Leaving out all that passes through a directory that the job may change |
| What will this open reach, if there is a link? | Opening first, and `fstat` after | Looking first as before, once any link may lead out of the job's directory |

| Not built | Why |
|---|---|
| `openat2` with `RESOLVE_BENEATH` | It needs Linux 5.6, and does nothing for `stat`. |
| One current directory for the process | A child of `vfork` would change it under another thread. |
| A cache whose entries expire, as in NFS | A rank could make a link, pass a barrier, and another rank still use the old answer. |

## The last 0.3 microseconds

With the system calls gone, `stat` was still slower. `perf` put the time just after each return that follows the system call: the processor
mispredicts them all. So the number of frames matters more than the work in them.

| Step | `stat`, µs; `e28670a` takes 1.39 and a native call 1.2 |
|---|---|
| No extra system call | 1.66 |
| Three frames fewer, and the seccomp filter tests for `stat` first | 1.56 |
| No `rep stos` to clear the call's record, and an entry of its own in one frame | 1.42 |

Against a marked raw call in the same process, on a busy machine, the library took 190 ns, then 160 without `rep stos`, then 90 with its own entry.
`e28670a` takes 125. The filter costs 60 to 100 ns more, and did not look at `stat` then. It must now, or a static program would take the node's file
for the submitter's. A test of the mark before the call's number would not help: the kernel then runs the filter for every system call.

Three calls stay slower than at `e28670a`, which did nothing to them that could be saved:

- `access` did not come through the library at all. It now pays for the filter and for the look at its path.
- The first look at a path outside, on each node, costs a `readlink`, and at another site a question to the proxy.
- A path from an open directory outside, as `find /usr` uses, needs that directory's path from `/proc`. With a first try that was always wasted, that came to 9.4 µs.
  Each thread now keeps the last such directory's path, checked by `fstat`: 2.4 µs, against 1.5 then. What is left is that `fstat`. Without it, a raw
  `close` and a new descriptor of the same number would give a wrong path. Remembering whole names would flatter the benchmark, and do nothing for `find`.

## Small files on two nodes

The proxies set the pace. Under `cProfile` the model cost twice what it had at `e28670a`, since it now keeps four times for each file. A trace of one
proxy gave, for 1,000 own and 1,000 foreign files on tmpfs: placing 18 ms (about 11 of it `link` and `unlink`), reading the log 13, and receiving 9.

| Step | 2,000 files on tmpfs, ms; `e28670a` takes 75 to 82 |
|---|---|
| Paths as above | 97 |
| A new file's first write goes the fast way | 93 |
| Runs of names in one directory open it once, and show its times once | 89 |
| Fewer calls in the model; unconfirmed writes are sorted by file only when needed; 16 staging directories | 86 to 92 |
| Back to 4 staging directories | 77 |

On ext4 with a journal that last step took 134 ms against `e28670a`'s 145, each the median of eleven jobs. On ext4 without one, medians of three jobs
later gave 152 to 173 against 141 to 154.

Sixteen directories were a wrong guess: making them costs more than waiting for their locks. `rename` in the place of `link` and `unlink` took 9 µs
against 11 on tmpfs, but 40 against 30 on ext4 (busy), and `inotify` would report a move. It was left out.

## A hang that this turned up

The proxy kept one waiting socket for each distinct request, which includes the thread's id. A signal handler that asked the same as its
interrupted thread took that place, and the thread waited for ever. The test of handlers that write hung once, on a busy machine.

## Large writes beside the first release

At `c62c6b7` on 32 cores, in turn with `e28670a`, 1 GiB in writes of 4 KiB took 1.17 and 1.18 times stock on one and two nodes, against 1.15 and 1.15. Reading 1 GiB
from another node took 1.8 to 2.1 s, against 2.4 to 2.7.
