# connect-to-idle-port-never-ends

Found by a model running the known bugs. `MPI_Comm_connect` to a port that nobody accepted never gave up.

**Cause.** MPICH's limit was off, since it runs on the wall clock and a move would use it up.

**Fix.** The limit is on again, and the thread's wall clock reads as the steady one during a connect. Only a spawned process still waits for its parent without limit. The first try kept the setting off and passed 180 s in the info, which overrode a user's own `MPIR_CVAR_CH4_COMM_CONNECT_TIMEOUT`, as MPICH's test suite showed. Trying again after a move was ruled out, since the first try's greeting stays with the acceptor. A link that stays cut for 180 s during a connect now makes it fail.

**Test.** `tests/fabric/test_connections.py`.
