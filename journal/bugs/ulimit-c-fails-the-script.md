# ulimit-c-fails-the-script

Found by a model testing the core's checkpoints. `ulimit -c unlimited` failed.

**Cause.** Towline lowers the hard limit to 0, since the kernel would write a core file unseen.

**Fix.** `native/image/limits.c` shows the program the limits that it sets, also across `exec`, and keeps the real ones as Towline needs them: 0 for core files.

**Test.** `tests/image/test_scripts.py`, a script that sets limits.
