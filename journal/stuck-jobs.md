# Stuck jobs, stacks and crashes

**Problem.** A deadlocked job read `running` through eleven moves, until both kept checkpoints held the deadlock. `gdb -p` showed `?? ()`, because the kernel takes the loader or the restorer for the program.
A crash in C gave no frames, where Debian's `mpiexec` prints them.

## Telling that a job is stuck

The lead asks every node each 2 s, or each 15 s while ranks work and no limit is set (`pilot/lead/stuck.py`, `pilot/node/progress.py`). While a node's count of exchanges moves, the answer costs one word for each rank. Otherwise the node reads `/proc` for each thread.

| Sign of a hang, by reasoning | Why not, or why |
|---|---|
| No CPU time | Ranks that poll look busy. |
| No output | Models are silent for hours, and a script's monitor prints through a deadlock. |
| No message | Rank 0 may read or write alone for an hour. |
| No message, and each rank's own count of waiting covers nine tenths of its CPU time | Chosen. The transport already counts that for the scheduler. |
| Also ranks in a system call that has no time limit | Chosen, for locks and pipes. Then the script must be blocked too, since `generate \| srun model` blocks rank 0 for as long as it likes. |
| Also ranks that sleep and use no CPU | `sleep 600`, and a wait for a file to appear, end by themselves. |

Reads of sockets and waits on shared futexes never count, since Towline's own waits for a file from another site look so. The time so far is in each checkpoint, or a job that moves more often than once a minute would
never be said to be stuck.

## Reading stacks

| Option, by reasoning | Why not, or why |
|---|---|
| `gdb` or `eu-stack` on the node | They need `ptrace` and an installed tool, and take the wrong file for the program. |
| `backtrace()` in the signal handler | It loads a library and takes the loader's lock, and a damaged stack would crash a job that was only being looked at. |
| Copy the top of each stack, and unwind at the client | Fortran puts arrays of any size on the stack, and the client lacks what the job has built or taken from the site. |
| `pyelftools`, which is already a dependency | It parses a file's whole table of frames in Python before it can answer. |
| Park the processes as for a cut, and let `drgn` read the pages that it needs through the same channel | Chosen. It needs no right to trace, and a wheel brings it. |

The unwinder is a child of the proxy with a limit of 15 s, and its searches for debugging files are off, since one of them asks servers. It lets the processes go before it looks up names. `towline stacks` took 1.1 to 1.2 s for three ranks
on a loaded machine, after a move, for Fortran under MPICH and Open MPI and for mpi4py.

Frames inside MPI and the C library are dropped but for the outermost. Otherwise 511 ranks that poll would have dozens of different stacks.

For a crash, the library handles the five signals of faults where the program has left the default, and `sigaction` still reports the default. The handler serves the same channel, and then dies of the same signal.
The frames go to the job's reason or history and never to its stderr, so that a script sees the same bytes as before.

**What the first runs showed.** `drgn` ends a trace with a frame that has no address, which made the unwinder fail. And `MPI_Barrier` was named `PMPI_Barrier` in some looks, so the prefix is dropped.

**Test.** `tests/end_to_end/test_stuck_and_crashed.py`.
