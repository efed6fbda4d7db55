# Noticing that a gateway's host is gone

## Problem

A killed gateway's kernel resets its connections, and everything is dialled anew in milliseconds. A host that loses power
says nothing. Lanes already went round it, because late packets are copied. But a spanning job also has channels: the lead's
to its nodes, the working directory's, the stores', the agent's. Each waited out its own silence of half a lease, and a cut
or a write to a file stalled every rank for 10 to 30 s. A cut link did the same before the route through a third site was tried.

## Options

| Option | Verdict |
|---|---|
| A shorter silence on every channel | It times the peer's event loop. A proxy that hashes a checkpoint on two cores would be cut off, and the redials would add to the load. |
| A heartbeat channel to each gateway | The same flaw, moved to the gateway: one burst of handshakes would end every connection through it. It would catch a hung process, which the chosen design does not. |
| `TCP_USER_TIMEOUT` | It also ends a connection whose window stays shut, which is ordinary back-pressure here. And one lost probe ends an idle connection. |
| **Read `TCP_INFO`, and judge by host** | Chosen: `net/watchdog.py`. The gateway's kernel answers however busy its processes are. |

Only the last was built. A host is gone when none of a process's sockets to it has heard anything for 1.5 s, and data or a
probe has gone unanswered for 0.75 s plus two round trips. Judging all sockets together keeps one flow's losses from counting.
Keep-alive times are whole seconds, but setting `TCP_KEEPIDLE` again on a socket that is overdue sends a probe at once, which
gives several tries within the 0.75 s with no message of our own.

The verdict is `shutdown`, so no user of a connection had to change: it looks like the reset that they already handle. A
gateway watches its peers too, and passes the end on. People's connections are not watched, since a laptop's network may pause.

The longest step fell from 10.6 s to 1.8 s for a vanished host, and from 11.2 s to between 2.3 and 3.7 s for a cut link, where a
dial first tries each of the far site's gateways. My first benchmark struck a gateway at random, and the baseline passed it by
luck; it now makes sure that the victim carries everything.

## What it costs

A partition of 2 to 10 s now breaks connections that used to ride it out. They are all built to be redialled. It would also
have left a job on the way through a third site for good, so the gateway that chose the detour tries the direct link every
2.5 s, and after two successes ends the detoured connections.
