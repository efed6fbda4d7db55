# A node's accounts of memory and descriptors

**Problem.** One proxy serves all of a node's jobs, and each job spent its memory and descriptors as if it were alone. Testers saw cuts kill sound jobs, one job's
connections fail its neighbour, and checkpoints that no node could restore. `pilot/accounts/` has the rules.

## Memory

A cut's buffers get what is free, less all that is promised to other buffers, less each job's claim, less a cushion for the proxy's own work. A job's claim is what it has
asked for and does not use. With no limit it is what it has used at its peak, or half of what it uses, as before.

| Option | Verdict |
|---|---|
| Lend as before, and only watch faster | No promise. 128 ranks can touch tens of GB a second, which is more than one thread frees. It is kept as the second line, for jobs without a limit and for other pilots. |
| Give a job without a limit a claim on its slots' whole share | No full node would ever have a buffer. |
| Buffers that the kernel may take back (`MADV_FREE`) | That exists only for private memory, and the ranks write into a file. |
| Buffers on the node's disk | Each cut would write all memory to a disk that may be small, slow or itself in memory. |
| A process that holds the buffers, for the kernel to kill first | A queue takes any such kill for the whole batch job's. |

Those were weighed, and not built. A recall seals the buffer against growth and truncates it. So a copy that is under way stops, and a read fails and never gives zeros.
While the ranks are parked, they are then read directly. Afterwards the cut is given up.

The first cushion was a quarter of a small job, and at most 256 MB. In a real control group, the oracle (`tests/pilot/test_memory_at_random.py`) then saw no kill, but in about one seed in eight a cut was given
up, since the proxy's own chunks and windows had used the cushion. It now covers those, a cut is given up only once a claim itself is in danger, and nothing is lent for two minutes after that.

**Cost.** A job that asks for all of a node's memory gets no buffers, however little it uses, and its ranks stand still until their changed pages are stored.

**Left.** A job without a limit that grows past its peak and past a quarter of its size, faster than the watch frees buffers, can still be killed. The chunks on their way to
a store are bounded, but not drawn from the account.

## Descriptors

| Option | Verdict |
|---|---|
| A strict share by slots | Under the least limit that the manual allows, a node of 128 slots has 2.4 descriptors to spare for each. A job of one rank with three semaphores would have been refused its cuts. |
| A process for each job's relay | A new mechanism, which still has a limit. |
| **Lend beyond the share, and stop the job that is furthest above it** | Chosen. A job within its share only ever waits. |

A cut counts what its restore needs: one for each end whose other end may come back on another node, and one for a connection within a whole cell. That is so few because a restore
now makes each socket when its rank takes it. Before, it held two for each end that the relay carries.

**Left.** A node checks only its own ranks. It allows for being given as many of the job's slots as it has, but always admits 256. Ranks that hold far more than the job's others, if a
restore puts them together, can still exceed the limit. So can a site with a lower limit. That restore fails with the counts, and harms no neighbour.

## Measured

Against 27477069, alternately, six runs each, on a 32-core machine that was very busy (a load of 130 to 190). These are medians, with the worst run in brackets. No difference stands out from that noise.

| | 27477069 | Now |
|---|---|---|
| A cut's pause, 2 ranks of 10 MB | 35 ms (56) | 30 ms (75) |
| A cut's pause, 16 ranks of 60 MB with 50 pipes each | 494 ms (898) | 362 ms (662) |
| Their restores | 257 ms (486) and 1,230 ms (1,644) | 222 ms (393) and 1,457 ms (2,163) |
| A relayed round trip, and a relayed stream | 0.49 ms (1.12) and 426 MB/s (110) | 0.69 ms (1.52) and 600 MB/s (230) |

The oracle of descriptors agreed on about 200 new seeds. One more failed by a fault of the oracle's own, which stopped reading a stream too soon. That of memory agreed on 83 in a real control group.
Its first model stored 4 GB for a seed, which filled the machine's disk, so its pages are now all alike.
