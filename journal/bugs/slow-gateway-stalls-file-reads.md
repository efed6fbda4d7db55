# One slow gateway of two stalls a job whose ranks read each other's files across sites

Found by a model testing the fix of [hung-gateway-stalls-every-rank](hung-gateway-stalls-every-rank.md). With one gateway at 1 MB/s, steps that trade 6 MB files
went from 0.3 s to 25 s, and stayed there. `56bc6a6` does the same.

**Cause.** A node read from another over one channel, and left it only if it was wholly silent. One connection cannot tell a slow gateway from a slow link.

**Fix.** `pilot/files/coherence/peer_channel.py`. When no answer has come for a second, one waiting read is also made through the next gateway, and the connection that answers it first is kept. The next trial waits for
four times as long as that one took, so a slow link carries few reads twice. The 30 steps, whose sleeps alone take 15 s, now end within a test of 35 s that also starts the lab.

| Option that lost, by reasoning | Why |
|---|---|
| Spread reads over all gateways, as the router does with messages | Each pair of nodes would hold a connection through every gateway, and a rank would still wait for the share on the slow one. |
| Dial again after any long wait | On a slow link that throws away what was on its way, again and again. |

**Left.** A gateway that still brings an answer every second, so about 4 MB/s or more, is kept.

**Test.** `tests/files/test_slow_gateway.py`.
