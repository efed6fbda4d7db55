# `timeout` gave a program its signal twice

Found by a model testing programs. A model that lets a second SIGTERM end it died without its restart file.

**Cause.** `timeout` signals its child and then its group. Linux merges the two, but their stand-ins are real-time signals, which queue.

**Fix.** Before a handler runs, and when `sigwait` returns, pending copies that were sent with `kill` or `raise` are dropped (`native/image/signals.c`). A signal
from another process first waits 1 ms for its twin, since `timeout` shares the rank's core and may not have sent that yet. Only what was sent before
the handler begins is ever merged. Dropping a copy that comes soon *after* could lose the answer in an exchange of signals.

**Cost.** That millisecond, for SIGTERM, SIGINT, SIGHUP, SIGQUIT, SIGURG, SIGUSR1 and SIGUSR2.

**Test.** `tests/image/test_processes.py`, `test_a_signal_that_is_pending_twice_comes_once`.
