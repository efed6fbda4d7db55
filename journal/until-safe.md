# The time until a checkpoint is safe, against DMTCP

**Problem.** At `deaa6be6`, three processes of 512 MB on three cores were safe after 3.8 times DMTCP's time, and restored in 1.6 times. The targets are 1.25 and 1, with a pause of under half.
**The first two are still missed.** `benchmarks.until_safe` measures them, with real processes that rewrite all their memory without a break.

## Against DMTCP

DMTCP 5.0, built from its commit `5163a3d1`, without compression or forking. It could be run only on a machine with three to eight runnable threads a core, in turn with `1568fb0d`.
**The load makes these rough.** Medians and ranges, in seconds, of three runs, or two with 512 MB. A run has five cuts and one restore.

| Three processes of | | Pause | Until safe | Saved and stopped | Restore |
|---|---|---|---|---|---|
| 512 MB | Towline | 0.24 (0.15 to 0.38) | 2.95 (2.29 to 4.95) | 3.68 (1.98 to 5.39) | 4.57 (3.30 to 5.85) |
| | DMTCP | 2.74 (0.86 to 5.89) | 3.16 (1.73 to 5.91) | 3.75 (1.85 to 5.66) | 1.03 (0.69 to 1.38) |
| 256 MB | Towline | 0.26 (0.15 to 0.35) | 2.53 (1.86 to 4.59) | 1.97 (1.47 to 3.36) | 2.13 (2.07 to 4.95) |
| | DMTCP | 1.63 (0.26 to 2.80) | 1.69 (0.78 to 2.84) | 1.66 (1.33 to 1.94) | 0.70 (0.30 to 0.89) |
| 16 MB | Towline | 0.04 (0.02 to 0.16) | 0.50 (0.25 to 0.83) | 0.28 (0.28 to 0.84) | 0.79 (0.29 to 0.87) |
| | DMTCP | 0.33 (0.11 to 0.76) | 0.38 (0.20 to 1.23) | 0.86 (0.28 to 1.16) | 0.41 (0.19 to 0.45) |

The load slows DMTCP's write more than Towline's, which has more threads, so the 0.9 times with 512 MB does not show that the target is met. It slows Towline's restore far more than DMTCP's.

## Against the disk

On three cores of an idle virtual machine, with 3 × 512 MB and three runs each. Direct writes of those bytes take 0.6 to 1.0 s, and direct reads 0.6 to 0.8.
The review of `deaa6be6` recorded 1.2 s for DMTCP until safe, and 0.65 for its restore, on another machine. Against those, the kept row is 2.7 and 1.6 times.

| Each run's median, s | Until safe | Saved and stopped | Restore |
|---|---|---|---|
| `1f2d0dd5` | 3.94, 4.17, 3.83 | 1.47, 1.70, 1.52 | 0.99, 1.17, 0.97 |
| **Packs are read back while later ones are written** (kept) | 3.19, 3.27, 3.38 | 1.39, 1.52, 1.40 | 1.03, 1.03, 0.97 |
| And two encoders a core, in a later sitting (dropped) | 3.80, 3.19, 3.65 | 2.10, 1.49, 1.74 | 1.53, 1.04, 1.07 |
| And the daemons ask the kernel for time slices of 0.3 ms (dropped) | 2.86, 3.10, 2.76 | 1.27, 1.43, 1.17 | 0.99, 0.99, 0.85 |

- **Reading back early.** With one site no copy reads the cut, so its read-back began after the root, and took 1.5 s. The node now closes a pack at 64 MB, or at a tenth of the cut so far, and asks the server to hash it.
  The cut then counts 0.1 to 0.3 s after its root. But the write itself went from about 2.0 s to 2.5, so only half of the read-back was gained. A node that sends through the servers does not do this.
- **Huge pages.** Turning the buffers into huge pages held a job's second cut up by 1.3 to 2.0 s. Only a cut that nobody awaits does that now, and the wait is gone. The first cut still allocates the buffers for 0.7 to 1.0 s.
- **Two encoders a core** were to let one encode while the other waits for the disk. They gained nothing.
- **Short slices** let a daemon that wakes take a core from a rank sooner, from Linux 6.12 on. Those runs each followed a run without, on memory that the host had backed already, so the gain may not be theirs.
  With 3 × 16 MB they gave 0.52 to 0.67 s against 0.50 to 0.57. It is two lines, `sched_setattr` in each daemon and its reset in the ranks' parent, and is worth a fair trial.

## The daemons' share of the cores

Each rank leads a session. Where Linux groups processes by session (`sched_autogroup_enabled`), the proxy's threads together weigh as much as one rank, so they get a quarter of three cores. That is why more encoders gained nothing.
These are single runs of four cuts on the idle machine, of two commits whose cuts are alike. The figures are each run's median.

| | Until safe, s | The pause, s |
|---|---|---|
| As it is | 3.35, 2.53, 3.55 | 0.12 to 0.15 |
| The daemons ask for time slices of 0.3 ms | 2.81 | 0.12 |
| The ranks' sessions are given a niceness of 10 | 1.88 | 0.14 |
| Both | 1.59 | 0.12 |
| The ranks stay parked | 1.19 to 1.37 | |

So the time until safe is a matter of who gets the cores. **None of these was built.** With a niceness of 10 the ranks all but stand still, though no single gap shows it, and they lose as much run time as before.
They would also yield to other users' processes. Linux allows an account ten such changes a second, and ignores them inside a batch queue's control group. Short slices alone are within the noise.

## What stands in the way

- **The read-back.** This disk takes as long to write and read the bytes at once as one after the other: 1.4 s with the ranks parked, which is twice a plain write. DMTCP reads nothing back.
- **The ranks run on.** That is why the pause is short, but they then keep about half of the three cores, and the same cut takes 3.3 s in place of 1.4.
- **A small cut** had its root after 0.2 s, and the client returned 0.2 to 0.4 s later. We took that for daemons that wait for a core. But a job takes a cut for its user at most every 2.5 s,
  and the benchmark rested for only 2. It now rests for 3, as in the first table's rows of 16 and 512 MB. An earlier run with 16 MB gave 0.52 s against DMTCP's 0.22.
  The limit is there for cuts that fail, and could be lifted once one has counted. That was not done.
- **A restore** took 1.5 times a plain read. With [windows of huge pages](a-nodes-reading.md) it took 0.74, 0.81 and 1.26 s against 0.91, 0.80 and 0.91, or 1.1, 1.2 and 1.5 times a plain read in the same run. The host held the third run back.
  Each byte is hashed, decoded with its fingerprint, and copied twice, where DMTCP copies it once. That costs most where cores are short.
  Pages that are stored raw could go from the chunk straight into the rank, which would save one copy. It was not built.
