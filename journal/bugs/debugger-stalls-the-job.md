# `strace` and `gdb` in a job hung

A model that tested the operator's tools saw `strace true` hang after a move. The model that fixed it found five causes.

| What showed | Cause | Fix |
|---|---|---|
| After a move `strace true` took 5 s | The proxy traced the tracer for each of its requests, to translate the id | The library does that (`native/image/ptrace.c`). It now takes under a second |
| Every cut stopped all ranks for 20 s, and then blamed a file system | The debugger was parked, so its child never got the signal | The cut is refused after 0.5 s, with the cause (`pilot/image/parking.py`) |
| A traced script outlived its own `kill -TERM $$` | `wait` showed the signal, and `ptrace` did not turn it back into its stand-in | `ptrace.c` |
| After a move, `gdb` lost a new child | `PTRACE_GETEVENTMSG` gave the node's id | `ptrace.c` |
| `gdb` hung on any program with threads | `syscall(SYS_tkill)` looked only among the caller's own threads | `native/image/direct_calls.c` |

Blaming the first alone was a wrong guess: it only made a cut likely to meet the tracer. A debugger that was running under an earlier release still takes the slow way.

**Test.** `tests/image/test_parking.py`, the two tests of a debugger.
