# A script finds a free port by listening and closing, and the static server that it then starts there cannot bind

**Open.** `tests/known_issues/cases/closed-listener-keeps-port-from-static-server/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: broken promise
Rank: 3
Promise: docs/tcp.md, of connections that leave the job, "They work", and among them is "A listener of a static or Go program".
Trigger: A dynamically linked process listens at a port and closes it. Within about a second a static program binds that port. By the manual a Go program is treated alike.
Expected: "the server has its port"
Got: "bind: Address already in use", and the job fails.
Cause: src/towline/pilot/image/tcp/doors.py opens a door at the node's real port for each listener, and `_watch` notices the listener's end only by looking once a second. Seen.
Repeats: 3 of 3
Control: With the same server linked dynamically, the bind succeeds.
Fix: Close the doors of listeners that have gone before a static or Go program is started, or open a door only once its listener has lasted for a moment and at once for such a start. A spawned process binds real ports too.
Found by: a model testing cells, TCP within a job, and images
