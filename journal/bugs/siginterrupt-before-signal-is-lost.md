# A program calls `siginterrupt` before `signal`, and its alarm no longer ends a wait

**Fixed.** `test_signal_keeps_what_siginterrupt_has_set` shows it.

Kind: hang
Rank: 3
Area: Images
Promise: `docs/unchanged.md`, the binary runs as under `mpiexec`, or is refused (P1, P5)
Trigger: `siginterrupt(SIGALRM, 1); signal(SIGALRM, handler); alarm(1);` and then a read from a pipe. SIGUSR1 does the same.
Expected: The read ends with `EINTR` after a second.
Got: The handler runs, and the read goes on until data come, which may be never.
Cause: `signal` in `native/image/signals.c` always sets `SA_RESTART`. glibc's leaves it out for the signals that `siginterrupt` has noted.
Repeats: 2 of 2
Control: Passes if `siginterrupt` comes after `signal`.
Made by: no fix
Found by: a model testing what unchanged programs see

**Fix.** `siginterrupt` notes the signal, and `signal` reads that note, as in glibc.
