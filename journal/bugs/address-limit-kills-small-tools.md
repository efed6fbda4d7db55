# address-limit-kills-small-tools

Found by a model following earlier testers' leads. Under `ulimit -v 200000` no command started.

**Cause.** Each process maps the node's table of files.

**Fix.** `native/image/limits.c` shows the program the limits that it sets, also across `exec`, and keeps the real ones as Towline needs them: address space is raised by Towline's own mappings.

**Test.** `tests/image/test_scripts.py`, a script that sets limits.
