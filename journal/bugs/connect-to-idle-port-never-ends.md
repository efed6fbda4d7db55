# connect-to-idle-port-never-ends

Found by a model running the known bugs. `MPI_Comm_connect` to a port that nobody accepted never gave up.

**Cause.** MPICH's limit was off, since it runs on the wall clock and a move would use it up.

**Fix.** The wrapper gives the program's connects the 180 s back, and the thread's wall clock reads as the steady one meanwhile. A spawned process still waits for its parent without limit. Trying again after a move was ruled out, since the first try's greeting stays with the acceptor. A link that stays cut for 180 s during a connect now makes it fail.

**Test.** `tests/fabric/test_connections.py`.
