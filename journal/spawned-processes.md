# Where a spawned process lives

**Problem.** `MPI_Comm_spawn` was refused, because a job's slots are all placed at once. That failed 40 tests of mpi4py's suite, and all of
`mpi4py.futures`. A spawned process must be reachable from every site, be in every cut, and come back under any placement.

| Option | Why not, or why |
|---|---|
| Grow the job: ask the scheduler for slots | A spawn would wait hours in a queue while the gang holds its nodes, which is the hoarding that the design forbids. Not built. |
| A child of the calling rank, started from C | Images would hold it already. But its exit would be the rank's to reap, so judging it would be policy in C, and its output would mix with the rank's by timing. Not built. |
| Spare numbers and mailboxes for each rank, reused | A late credit frame to the last holder would land in the next one's stream. Without reuse, the spare mailboxes are 13 MB of address space each, in every rank of every job. Not built. |
| **An extra rank whose number names its home (kept)** | Routes, images and output are all kept by rank, and take the new number as it is. |

The number is `2^30 + home * 8192 + k`, and is never used again. Any node finds the process by arithmetic, so nothing is announced, and the
scheduler and the coordinator did not change. The one new thing in a checkpoint is each rank's `k`. A mailbox is a file of its own, which a
sender maps at its first message. The price is that spawned processes share their home's node.

The caller cannot be parked while the proxy starts the processes, so no cut holds half a spawn. The first version refused at once past 256
running processes. That made a legal program depend on timing, since processes that have disconnected take a moment to exit. Waiting in the
proxy would not do: a cut would park the very processes that were waited for. So the caller is told to ask again.

## Rings in a small `/dev/shm`

Rings were sized for the ranks alone, and a mailbox is sparse, so nothing failed until its pages were touched. In a 64 MB `/dev/shm`, a rank that
sent 3 MiB to each of 80 spawned processes died of SIGBUS. Now ranks get a quarter of what is free and spawned processes half, counting every ring
that could be used, and a spawn past that is refused with the reason: there, past 10. That also refuses quiet programs that would have fitted.
A restore knows how many were alive before it sizes the rings, so a smaller node shrinks them instead.

Smaller rings for spawned processes alone would allow more, but every writer takes the size from the node's header. Small rings for all would
slow the jobs that never spawn. Neither was built.

## What MPICH did behind our back

Each rank is a node to MPICH, so that no placement changes the order of a sum. That held only inside one `MPI_COMM_WORLD`.

| Found by | Cause | Now |
|---|---|---|
| Reading `ofi_spawn.c` | Processes of another world get their node from their **host name**. Collectives on a merged communicator would have followed the placement. | MPICH's `gethostname` gives each process its own name. This also stops programs that group ranks by `MPI_Get_processor_name`. |
| A test: `MPI_COMM_TYPE_SHARED` had size 3 | Each world numbers its nodes from 0, and the split goes by one's own number. The guess was that the host names caused this too. Wrong: it stayed after that fix. | The result is split once more. |
| Reading `ch4_spawn.c` | A connect gives up after 180 s on the **wall clock**, and every spawned process connects. A cut inside a spawn and three minutes in the queue would have failed the job. No test waited that long. | No time limit. `MPI_Wtime`, which read the same clock, now goes on from the cut. |

# Threads that libc starts

**Problem.** Cuts were refused while glibc's thread for POSIX AIO lived, because it blocks every signal. Parking outwaited its idle second,
which fails when it is busy or blocked.

Doing AIO synchronously in the shim would have cured only that thread, lost the overlap, and deadlocked a read of a pipe. Instead any thread
unblocks the parking signal the first time that it enters Towline's code, and libc's threads do so with their first use of a file. The thread behind
`SIGEV_THREAD` timers uses none, and is still refused.

The guess was that those refused cuts made mpi4py's `test_io` take 269 s against 7. Wrong: with no cut refused it is as slow across sites, and on
one node it takes 7.3 s, restarts included. It makes tens of thousands of 20-byte collective reads, and `strace` shows six rounds of messages
for each.

# Restarting a test suite often enough

One job for each of mpi4py's modules had restarted most of them never, since they end within a second. Three ways were used instead, with 3 ranks
placed anew at each restart on two or three nodes at two sites. Each test's result was compared with stock MPICH's.

| Way | Restarts | Differences |
|---|---|---|
| The whole suite as one job, restarted about every 2 s | 355; no cut was refused | None in 2,127 tests. It ran for 730 s against 125, on a busy machine |
| Each module but `test_io`, repeated until at least three cuts had fallen among its tests | 3 to 18 each | None. `test_errhandler` cannot be repeated, under stock MPICH either, so it had none |
| 16 modules that start programs or load libraries, without `testJoin`, in the lab, on the submitter's own Python and loader | 3: kill, notice, expiry | None in 360 tests |

The first needs 33 GB, because that rig's stores never collect.
