# A rank ignores SIGFPE, and on the libfabric carrier the commands that it starts die of that signal

Found by the tester of what runs inside the ranks. A rank with an open port sets SIGFPE to SIG_IGN, and calls `system` with a command that
is sent SIGFPE. It is killed by signal 8.

**Cause.** While a port is open, a handler stands in for SIG_IGN on the fault signals, and an exec resets a handler.

**Fix.** `count_execs` in `native/image/half.c` gives the kernel the program's setting during each exec and spawn. An ignored SIGSYS is
passed on only after `fork` or `vfork`: in the rank itself another thread may be inside the provider, and would be killed.

**Test.** `tests/network/test_carrier.py`, case `ignores_faults`.

**Cost.** A provider that crashes on an ignored signal during a spawn kills the rank.
