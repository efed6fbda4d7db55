# background-step-is-killed-half-way

Found by a model testing the core's checkpoints. A step that a rank's script left running was killed, and the job completed with its file cut short.

**Cause.** The proxy looked through the orphans' descriptors for the rank's stdout. A shell moves that between numbers around each redirection, so one look could miss it.

**Fix.** The pipes decide. The proxy keeps a second read end of each, which it never reads, and the rank has ended once `poll` says that no writer is left.

At first a restored rank with no processes was watched too. The proxy itself held the pipes at that moment, so the rank read as live for 50 ms, and tests that move a job until it ends never ended.

**Test.** `tests/image/test_processes.py`, a step that keeps moving its output.
