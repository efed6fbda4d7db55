# A sender aborts a connection half-way, and its reader gets a clean end of input and takes the part for the whole

**Open.** `tests/known_issues/cases/reset-connection-reads-as-complete/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: wrong answer
Rank: 2
Promise: docs/unchanged.md, "Results are the same under every placement and restart", and the list in docs/tcp.md, "Differences from the kernel's TCP", which lacks this one.
Trigger: Either the sender closes with SO_LINGER set to zero, which is how a server marks a broken answer. Or it closes or dies with bytes unread, and the job is restored before the reader has looked.
Expected: The reader gets ECONNRESET, as under the kernel's TCP, and says "the transfer broke off".
Got: "the whole transfer is b'half'" in both cases, and the job completes. In the second case the reader does get ECONNRESET if there has been no restore, so the answer depends on whether the job has moved.
Cause: A Unix socket ignores SO_LINGER, and nothing in native/fabric/tcp/ stands in for it. `TcpEnd` has no field for a pending error, so src/towline/pilot/image/tcp/ends.py, `_save_connected`, saves a reset as an ordinary end. Both were seen. By reading, `Half.read` in relay.py swallows the error too, so no reset ever crosses between nodes.
Repeats: 2 of 2 for each case
Control: With TOWLINE_REAL_TCP=1 and no hold, both say that the transfer broke off.
Fix: Carry "was reset" in `Carry` and in `TcpEnd`. A half gives its end ECONNRESET by closing with a byte unread. A cut must see the error by POLLERR, since reading SO_ERROR would take it away. A close with a zero SO_LINGER needs the same, also when the process exits. Connections that wait at a listener which is then closed are reset too.
Found by: a model testing cells, TCP within a job, and images
