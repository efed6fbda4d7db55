# One byte stream for each pair of ranks

## Problem

The prototype sent every message through one Python router, and each rank kept its own unacknowledged messages. A small
message took 56 times as long as under stock MPICH, nothing bounded memory, and cuts were forbidden around `MPI_Init` and
`MPI_Finalize`. The product needs three paths (shared memory, TCP, gateways), and a cut must save what is in flight on any
of them and restore it onto any other.

## Decision

Everything that knows about MPI messages (framing, matching, credits, half-received payloads) lives in the rank's memory,
and so in its image. Below that is only a byte stream for each ordered pair. A path is a way to move such bytes, and
"in flight" is a list of (sender, bytes) for each receiver. Python never parses a message.

That made three things free. A cut needs no message boundary, so a 4 MB message may be half in the receiver, a quarter in a
router and the rest unsent. A restore under a new placement is one file that the rank reads first. A stream can change path
in mid-run behind a mark.

## Flow control

| Option | Why not |
|---|---|
| Stop reading from a sender whose unmatched messages pile up | A standing wildcard receive, which master and worker programs keep open, forces the reader on, and the bound is gone. Without that exception, `Isend` of a large message followed by a barrier deadlocks. |
| Credits in the proxies, per node pair | One slow rank holds up its whole node, and nothing bounds the receiver's own queue. |
| Rendezvous above a size, as MPICH does | A round trip for each halo. Stock's 130 KB exchange over 20 ms takes 19.3 ms, against a floor of 10. |
| **Windows from rank to rank; an envelope alone when out of credit** | Chosen. Legal programs never deadlock, and the routers need no limit of their own. |

Windows start small and grow when a handshake shows the need, since 511 senders times 32 MB is no bound at all.

MPICH's inject path had to go: it reports a small send complete before the provider sees it, so a flood of them can be
neither refused nor delayed safely. Turning it off costs 0.03 µs of a 0.26 µs send and receive, and 2% on the reduction
benchmark (5.29 against 5.15 ms a step).

Strict credits break programs that send very many small messages before they receive any. Those are illegal and work under
MPICH, so a rank that is stuck grants more. No scheme can be both bounded and safe for all of them.

The first rule was 8 MB for each second spent in one blocking call, up to 1 GB. Past that the program hung. Reading it again
showed three more hangs, at only 32 MB: a receiver that polls with `MPI_Iprobe` was never "in one call"; any other traffic
reset the clock; and a blocking send behind many `MPI_Isend`s moved up by one message a second.

| Option | Why not |
|---|---|
| Buffer without limit, as MPICH does | Loses the bound for the common legal case, a fast producer and a slow consumer. |
| Fail at a limit | A legal program that floods a waiting rank looks the same, and would be killed with memory to spare. |
| Detect the deadlock across the job | A rank that polls cannot be told from one that works. |
| Double the grant each second | A legal flood at a rank that waits for 15 s takes all memory. |
| **Grant 8, 16, 24 MB and so on while a held-back sender's backlog does not shrink** | Chosen. 1 GB takes 16 s, and memory is never used sooner than under MPICH. |

The test is per sender, on the lowest backlog seen: that can fall only finitely often, so no pattern of other traffic puts the
grant off for ever. A receiver that is matching other messages waits eight times as long, for the sake of a master that
drains its workers one after another.

## PMI without a server

An address is just a rank's number, so all of PMI's answers are known in advance, and the library gives them inside the
process. A server in the proxy would answer 263,168 requests at 512 ranks, and hold state that no image has; that state was
the only reason for the prototype's rule about cuts around Init and Finalize. The rule is gone, and a test restores from
cuts inside `MPI_Init`. The provider also replaces `fi_getinfo`, and MPICH is given a one-processor topology, so nothing
probes the hardware: `MPI_Init` of one rank takes 4 ms.

## Wrong guesses

- I expected MPICH's call to `sched_yield` to mark a blocking wait, and so to be the place to sleep. Only a few waits call it.
  The blocking calls are wrapped instead. The prototype wrapped the non-blocking ones; this way round, a call that is
  forgotten costs CPU time and never stalls a program.
- `MPI_Init` was one that I forgot. Early ranks spun in it and starved the proxies that were starting the rest: from first
  rank to last Init took 1.5 s for 128 ranks on a loaded machine, and 0.3 s after the fix.
- One inbox per rank looked enough. With three senders its counter's cache line bounced, and together with a fence per send
  and MPICH's yield per poll the reduction benchmark took 7.0 ms a step against stock's 5.3. Eight rings and no fence gave 6.7
  against 5.8, and dropping the yield 5.3 against 5.3 (four ranks, a busy machine).
- The mark that moves a stream to a socket first carried the node's salt. The two ends are on different nodes; it is the epoch.
- `LD_LIBRARY_PATH` seemed enough to substitute the wheel's MPICH. A binary with an `RPATH` loaded its own and crashed. The
  library is now preloaded, at the price of loading it into every process that a rank's script starts.
- I took sleeping early to be the polite choice where cores are shared. On a machine at twice its cores' load, each wake-up
  cost more than the wait: MITgcm took 5.2 to 7.6 s when ranks slept after 50 µs, and 1.4 to 2.0 s when they polled (stock: 1.4
  to 3.0). Polling without yielding helped there, and was two to three times worse with four ranks on two cores. Ranks now
  poll and yield for 2 ms; on a shorter run the medians for 50 µs, 1 ms and 10 ms were 0.89, 0.57 and 0.47 s.
