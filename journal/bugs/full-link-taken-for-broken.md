# A job that filled the link between its sites was restarted again and again

Found by a model testing the trunks in a lab: 32 ranks on 16 nodes at two sites, a link of 12 MB/s and 20 ms, and calls of `MPI_Alltoall` with 500 KB for each pair. The link needs 11 s for a call.
A pair of nodes would get the same share of a link of 10 Gbit/s in a job of 160 nodes.

The job read `paused` from its fifth second. After 90 s it was stopped, because it "stood still", and began again. Three calls had not ended by then. No message was lost.

**Cause.** The router guessed that a stream with no acknowledgement for a second was broken. On a full link it only waits behind others. The router then reported the node as out of reach,
sent the packets again on a detour, closed a lane every 5 s, and copied from any lane that was silent for 0.25 s without the usual ration. Each copy made the queue longer.
`eda2cb8` has the same guess, without the detours.

**Fix.** `router/congestion.py`. A link is full if acknowledgements from its site keep coming, but over 0.5 s late. All processes of a router share that, since one plane may wait behind another in a trunk.
While it holds, a stream or a lane is given 30 s, and all copies are rationed. A broken way gives no acknowledgements, so it is still found after a second.

| One or two runs each, on a loaded machine | Seconds for each call, at rank 0 | Read `paused` |
|---|---|---|
| `eda2cb8` | 24, 44 | Nearly always, for up to 50 s at a time |
| Trunks | Fewer than three calls in 95 s | Until it was restarted |
| The link counts as full for 1 s after a late acknowledgement | 33, 8, 26 | Four times. On 28 nodes, for up to 21 s |
| For as long again as they have been coming, up to 15 s; lanes also get the 30 s (chosen) | 23, 12, 21; a mean of 22 over eight | For 1 s in 180. On 28 nodes, not in 60 s |

**What it costs.** A fault that strikes a link which has long been full is answered up to 15 s later, or 30 s if other streams keep the link full.

**What is left.** A call still takes twice what the link needs. Some of that is copies: a stream that gets its own lane sends again what is in the trunks, and the switches
copied about a third as much again between a trunk's lanes. The rest may be TCP's losses in the lab's short queue, which I did not measure.

**Tests.** `tests/fabric/test_full_links.py`, on a simulated clock.
