# Small writes and small files

Two rows missed: 4 KiB writes at 2.0 times native, and 2,000 small files on two nodes at 2.8 to 3.4. Figures are from real processes
on 16 cores of a shared machine, with ext4 and no journal. The current ones are in `journal/figures/files.md`.

## Small writes

A 4 KiB write costs 3.3 us, and any system call at least 0.16. So 1.2 times native leaves room for about two calls, and the shim
made eight. The two `fstat` calls were there to catch raw writes by their times. Once the kernel stops those (`files-guard.md`),
a write that goes on where the last one ended can trust the board.

Processor time of one write, as the median of 100 batches of 256, against a direct call in the same process:

| Step | Times a direct call |
|---|---|
| No `fstat` or `F_GETFL`, and one `gettid` | 1.45 to 1.47 |
| Handlers put off by a flag, in the place of two `sigprocmask` | 1.28 to 1.29 |
| The thread's id kept | 1.21 to 1.23 |
| One frame for the whole path, and link-time optimisation | 1.18 to 1.24 |

Through the benchmark, medians of four: 1.36 and 1.31 after the first step (one node, two nodes; three runs of 256 MiB), and 1.17 and 1.16 after the last.
What is left, by `perf`: `lseek` 0.17 us, the seccomp filter about 0.1, the record 0.1, and locks, clocks and returns.

| Not taken | Why |
|---|---|
| Predicting the offset, to save `lseek` | A child that shares the descriptor can move it unseen, and the log would name the wrong bytes. |
| Preallocating ahead of the writer | Tried natively: 0 to 10% off a write, and it leaves blocks past the end. |
| Gathering writes in shared memory | By estimate 0.55 times native, since a 64 KiB write costs a third as much for each byte. But every reader of the disk, the loader included, would have to flush first, and a full disk would be reported late. Not built. |

Dropping the signal mask had a price that was found by reading, not by a test: a fatal signal is most likely to arrive as the
write returns, before its record. So only writes that extend a file go without the mask, since the size tells what happened, and a
reader that finds a file longer than the board says has the proxy mend the log first.

## Small files on two nodes

Profile of the proxies for 1,000 files of 4 KiB, both nodes in one process, under `cProfile` (130 ms in all):

| | ms |
|---|---|
| Placing remote files, under the lock on names | 75 |
| of which `open` 34, `write` 8, the board 10, `utime`, `fstat` and `close` 7 | |
| Draining the writer's log | 24 |

The lock also keeps the node's own ranks from creating files, so the two kinds of work added up.

| Design | Verdict |
|---|---|
| Create remote files only when someone looks | The benchmark, like a model's restart, looks at once, and every failed lookup would have to ask. Not built. |
| Create them in Python threads | Five calls a file, each of which must win the interpreter's lock back from the busy event loop. Not built. |
| **One C call in a thread makes 64 files in a side directory; under the lock each only gets its name** | 45 lines of C in the proxy. |

Two nodes, ms for all three phases, as the median of three in each of three alternating rounds: 194, 171 and 133 before; 147, 158 and 115
after. Stock took 61 to 97. The gain of about 15% is smaller than the profile promised, and the old design also met the target on
this day: the 2.8 to 3.4 did not come back. The ratio moves more with stock's time than with ours.

## A wrong result that this turned up

Contiguous writes are merged into the first one's place in a batch. A process that polled a log on another node could therefore
read a line before the file that the line told of had been made. Messages were safe, as they wait for whole batches. Readers of a
file that a half-applied batch has touched now wait too. Without that wait, the new test failed at its first try.
