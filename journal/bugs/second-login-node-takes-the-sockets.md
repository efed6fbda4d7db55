# A command on a second login node started the embedded deployment again

Suspected by a model that tested the last release, and shown by the model that fixed it.

**How it showed.** Tried under a second host name, with dead sockets standing in for another kernel's. `status` started a second set of daemons on the same files, and hung. Locks kept the coordinator and the store out, but the second agent took the first one's socket, and the running job lost its pilot.

**Cause.** The supervisor's lock is per host, and a Unix socket that refuses a connection is taken for a leftover.

**Fix.** If all addresses are Unix sockets and another host's supervisor holds its lock, `up`, `down` and the other commands refuse, and name that host. If the coordinator answers, as in a container, the command just uses it.
The lock was chosen over a stored host name, which would shut the user out once that node has died. It needs locks that reach across the file system, as the control store does.

**Test.** `tests/cli/test_homes.py`.
