# Where MPICH 5.0.2 went wrong under Towline's settings

Towline tells MPICH that each rank is its own node, and gave it a provider with no RMA. Few people run it so, and three faults of
MPICH's own showed there. Each was found by reading MPICH's 5.0 sources beside a stack from the wheel.

## Two long one-sided calls in one epoch crashed the target

Without RMA, MPICH sends a long put in segments of 16 KB. A second put waits in a queue, and when its turn comes MPICH packs its data
over its own header. The target then reads data as a header.

| Option | Verdict |
|---|---|
| Drain MPICH's queue after each call | Does not cover the answer to a get, which a handler sends |
| Repair the segment in the provider | The header is gone by then |
| Offer RMA, but refuse to register windows | Works through MPICH's "read the operand" protocol, and leaves small puts slow |
| **Offer reads and writes on windows too** | Chosen. It is the path of MPICH's usual providers, and Open MPI 5 needs the same |

Atomics are not offered: MPICH's own handlers already know every type and operation. A write is confirmed by a count in the next
credit frame, so a burst of puts costs one answer. A key is an index that the target checks, along with the range.
Older processes of a job do not know the new frames, so a job of level 0 keeps the fault.

Reading that path showed a second fault, in Towline. The provider told MPICH to try an injected answer again when 1,024 were queued.
MPICH handles no request while it does so, so two ranks that flooded each other with accumulates could both stop. Those answers are
bounded by the program's own requests, so the limit went.

## A cancelled receive from any source had taken its message

MPICH posts such a receive twice, for shared memory and for the network. It cancels both, and reports the first one's result.

| Option | Verdict |
|---|---|
| Finish the matched message inside `fi_cancel` | MPICH then frees the request twice |
| Undo the match | The buffer is already written, and later messages may have matched |
| Drain all matched receives before a cancel | Makes `MPI_Cancel` wait for unrelated senders |
| **Remember which request each such receive has, and skip the cancel if it has matched** | Chosen. Only receives from any source pay |

## Overlapping MPI_Comm_idup hung

My first guess was the allocation of context ids, and it was wrong. The stacks showed a blocking broadcast inside the progress loop:
committing a communicator broadcasts a number that picks a network channel. On one real node the root always finishes first, so stock
never shows it.

| Option | Verdict |
|---|---|
| A setting | None reaches that broadcast |
| One idup at a time in each process | Ranks may start them in different orders, so it needs an agreement of its own |
| Answer that broadcast in the provider | Nothing in the message tells it from the program's own |
| **Clear the world's flag that asks for it** | Chosen. It writes one byte at a known place in the pinned wheel, after checking what lies around it |

It is the only place where Towline knows MPICH's private layout. A test hangs if a new wheel moves the flag and keeps the fault.

## A communicator of one rank, made during an idup

One random program in 204 hung, every time, and also with MPICH's own collectives. One rank spun in `MPI_Cart_create` on a communicator of one rank.
An unfinished `MPI_Comm_idup` held the table of context ids, and a reduction on one rank never polls, so the idup never let go. Stock hangs too once a
program forces that timing, but on one node its idups end too soon for it to show.

With `MPI_THREAD_MULTIPLE` the loop calls `sched_yield` with its locks released, and the fabric now polls there after 1,024 yields in a row. Without threads
the loop makes no call that the fabric sees. Finishing the idups first could deadlock a correct program, so that case still hangs, as it does under `mpiexec`.

## Host names

MPI said `rank-N` and libc said the node's name, which changed at a move. Giving every rank the first node's name would keep it
fixed, but programs that group ranks by name would then ask for shared memory across sites. So libc now says `rank-N` too. Programs
look their own name up, so it resolves, through a file that the proxy writes. Rewriting `/etc/hosts` lost to wrapping the look-ups,
because `nscd` never reads a process's view of that file.
