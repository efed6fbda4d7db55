# `--fail-if-stuck` failed healthy jobs with threads

Found by a model that read `progress.py`, and shown with four programs, each of which failed within seconds:

- A thread waits in `MPI_Recv` while the main one computes. The one busy thread was taken for the one that polls.
- The main thread waits there while a child process computes, or while another thread sleeps for a set time.
- A rank calls `alarm` and then `pause`.

**Fix.** A rank awaits messages only if all but one of its threads and children are idle. A `pause` counts as endless only in a process without a handler for SIGALRM.
The cost: a thread that wakes on a timer now hides a deadlock, and so does any second thread or process where the node hides `/proc/PID/syscall`.

**Left as it is.** A thread in `poll` or `epoll_wait` counts as idle even with a time limit, for the sake of MPI libraries' event threads.
That and the guess about `pause` were mended later: see `timed-wait-passes-for-stuck.md`.

**Test.** `tests/end_to_end/test_stuck_and_crashed.py`.
