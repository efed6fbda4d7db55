# low-file-limit

Found by a model trying a public report on another checkpointer. After `ulimit -n 512` the MPI program could not start.

**Cause.** Towline's descriptors lie from 800 to 1023, and stored paths name them.

**Fix.** `native/image/limits.c` shows the program the limits that it sets, also across `exec`, and keeps the real ones as Towline needs them: at least 1,024 open files.

**Test.** `tests/image/test_scripts.py`, a script that sets limits.
