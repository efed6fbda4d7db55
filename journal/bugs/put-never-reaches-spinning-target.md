# put-never-reaches-spinning-target

Found by a model running the known bugs. A rank that watched its own window with plain reads never saw a put, and both ranks hung.

**Cause.** An access was carried out only when its target polled.

**Fix.** While a process has a region open, a thread of Towline's (`native/fabric/transport/standby.c`) polls the transport whenever the
program has not for 10 ms, and then more often while there is work. It never calls the MPI library. Open MPI's locks and accumulates are the
provider's atomics, so all its passive accesses work. MPICH's locks, accumulates and accesses with holes are its own handlers', and still
wait for the target to call MPI, as they do between two nodes under its own launcher.

**Not taken.** A timer's signal would interrupt the program's system calls.

**Test.** `tests/other_mpis/test_transfers.py`, the part `spins` of `programs/transfers.c`.
