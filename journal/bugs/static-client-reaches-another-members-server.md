# Two members on one node each run a server at the same port, and the second member's static tool talks to the first member's server

**Open.** `tests/known_issues/cases/static-client-reaches-another-members-server/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: wrong answer
Rank: 2
Promise: docs/tcp.md, on ports: "Each host has its own. Other jobs and programs on the node take none of them."
Trigger: Two jobs share a node, as the members of an ensemble do, and each listens at one fixed port. One of them asks its own server at localhost with a static program. By the manual a Go program is treated alike.
Expected: Each member's tool reaches that member's server, or the job fails and says why.
Got: "member 2 got the answer of member 1", and both jobs complete. The tool could as well have changed the other job's data. By reading, nothing there looks at whose job it is, so it may be another user's.
Cause: src/towline/pilot/image/tcp/doors.py, `Doors.open`, gives the node's real port to the first job, and for the second goes on without a door and without a word. The second job's `bind` succeeds in its own names. Its static tool goes straight to the kernel and never looks for the door's mark, so `_admit` passes it to the first job's listener. Seen.
Repeats: 2 of 2
Control: With the same tool linked dynamically, each member gets its own answer.
Fix: Let the door find out whose process has connected, as by the socket's inode, and pass it to that job's listener at the same port, or else refuse it. That needs one set of doors for all of a node's proxies. At the least, fail a job that starts a static or Go program while it has a listener whose door another job holds.
Found by: a model testing cells, TCP within a job, and images
