# A server listens at one port on both 127.0.0.1 and its host's name, and its second bind fails with "Address already in use"

**Open.** `tests/known_issues/cases/server-cannot-listen-at-localhost-and-its-name/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: broken promise
Rank: 3
Promise: docs/tcp.md, "A job's processes may talk to each other by TCP, as with Dask or a Redis server". Its list of differences lacks this one.
Trigger: `redis-server --bind 127.0.0.1 $(hostname)`, which is a usual way to keep a server off a node's other interfaces. Redis itself was seen to abort so. No fault is needed.
Expected: Both binds succeed, as on a cluster's node, where the two addresses differ.
Got: EADDRINUSE, and the job fails with the server's own message.
Cause: native/fabric/tcp/ports.c, `is_taken`, takes its rivals from `add_candidates`. For a process's own host that list has both the loopback address and the host's, which suits a connection but not a bind. Seen.
Repeats: 2 of 2
Control: With TOWLINE_REAL_TCP=1 both succeed.
Fix: Let a bind clash only with the same address or a wildcard, and give the two listeners one door each. Two more differences were seen there. A port that is only bound, with SO_REUSEADDR or SO_REUSEPORT as programs do to reserve one, cannot be bound by the server. And a wildcard bind succeeds beside a listener at 127.0.0.2, where the kernel refuses it.
Found by: a model testing cells, TCP within a job, and images
