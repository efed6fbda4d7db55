# One hung gateway of two stalled every rank for half a lease

Found by a model checking a record of clients' requests under faults. It stopped one gateway's process at a time, and a 40 ms step took 10.1 s.

**Causes.** There were two.

1. The channels between a job's proxies, for cuts and for files, waited out their whole silence. The gateway's kernel still answers, so the
   [watchdog](../vanished-gateways.md) sees nothing.
2. A lane that is dialled while a gateway is away takes another. So after one fault all lanes of a stream could share a gateway, and hang together at the next.
   I fixed only the first cause at first, and the case still showed 10.1 s.

**Fix.** The caller of such a channel pings every second. After a silent second it dials the same proxy anew, and if that answers while the channel still
does not, it closes the channel (`net/channel.py`). A busy proxy answers neither, so it is not cut off, which is what a shorter silence would do. A ping can wait
behind a long message, so the callee speaks while one is arriving. An older proxy does not, and keeps the whole silence.
A stream that has been stuck for a second dials one of its lanes anew, at most every 5 s (`pilot/fabric/router/outbound.py`).

The longest step is now 2.0 s, and 2.7 s if every rank appends to one file at every step.

**Cost.** A ping and a pong each second on every channel between proxies at two sites.

**Tests.** `tests/net/test_channel.py` and `tests/fabric/test_delivery.py`.
