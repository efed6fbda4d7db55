# A client tries again until the job's own server listens, now and then gets a connection that counts as leaving the job, and no checkpoint can be taken

**Open.** `tests/known_issues/cases/client-that-waits-for-its-server-leaves-the-job/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: broken promise
Rank: 2
Promise: docs/tcp.md, "Their listeners and connections move with the job", and doors.py, "A job's own processes never come in by a door of their node".
Trigger: A process connects to localhost just as its server begins to listen, and keeps the connection. It is a race. On a busy machine 1 of 450 clients that tried in a tight loop was hit, so the case makes 4,000. Clients that sleep between tries are hit far more seldom.
Expected: The connection is within the job, and `towline checkpoint` succeeds.
Got: Every cut fails with "holds a socket whose other end no checkpoint can save: it leads to 127.0.0.1, port 21024. Close it, or use TCP within the job". By the manual that fails the job after a while.
Cause: native/fabric/tcp/ports.c, `try_to_connect`, finds no listener and no door's mark, and leaves the call to the kernel. If the process then waits for a core, the server listens and its door opens meanwhile, so the kernel's `connect` in calls.c reaches the door. The outcome was seen, and the order was read.
Repeats: 2 of 2
Control: If the clients are told when the server listens, the checkpoint counts.
Fix: After the kernel has taken a connection to the node itself, look for the door's mark again, and if it is there now, start over within the job. The server must not see the first try, so the door should turn away the node's processes that have Towline's library. A connection that does not block completes later, and a cut can also fall between the look and the call. By reading, the same race can lead into another job's door.
Found by: a model testing cells, TCP within a job, and images
