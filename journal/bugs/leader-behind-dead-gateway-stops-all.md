# A leader behind a dead gateway stops all jobs

**Fixed.** A model testing the core found it. With three coordinators, the only gateway of the leader's site lost its host. The leader kept its term, and no job or command went on until the gateway was back.

The replicas elect over direct connections, but everyone else reaches the leader through its site's gateways. The lab's cut-off of a site cuts both ways at once, and so hid this.

Each replica now dials the others through the gateways four times a lease, and tells them whom it has not reached for a lease. One that is parted from both others, in either direction, while those two reach each other, resigns and claims no term.
So the fault costs about a lease. Safety is untouched, since a term still begins only with etcd's compare-and-swap.

| Other option | Why not |
|---|---|
| Resign after a lease with no agent of another site, as the finder proposed | If the other sites' agents are really down, or wait in a queue, the replicas would pass the term round for ever. |
| Resign when its own dials fail | It misses a firewall that closes only the way in, and it also fires when the other two gateways are the dead ones. |

If the third coordinator is down as well, the two that are left cannot tell whose gateway is at fault, and the leader stays.

Test: `tests/end_to_end/test_lost_gateway.py`.
