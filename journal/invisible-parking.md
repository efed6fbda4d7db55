# Parking that the program cannot see

**Problem.** Small programs written from public bug reports gave wrong results with no move at all. The park signal's frame overwrote 19
values beside a coroutine's stack. `writev`, `send` and `recv(MSG_WAITALL)` came up short, and `thrd_sleep` ended early, because they
were not among the twenty or so functions that had a retry loop around them.

## Finding the interrupted call

A signal frame has a system call's arguments, but the result has overwritten its number. Everything turns on getting that back.

| Option | Verdict |
|---|---|
| A wrapper for each function, as before | Misses libc's calls to itself, `syscall()` and inline assembly. Each miss is silent. |
| Read `/proc/PID/task/TID/syscall` before signalling | The thread may enter a call between the look and the signal, and a program that sleeps in steps of 100 µs often would. From outside it needs the right to trace. |
| SIGSTOP first, then read it | No race, but it needs the right to trace, and the parent sees the stop. |
| A seccomp filter that traps blocking calls | A program that has no handler yet, or blocks SIGSYS, dies. |
| Syscall user dispatch | Linux 5.11 or later, and it does nothing for a short write. |
| `restart_syscall` inside the handler | Exact for sleeps, but the kernel's record does not move to another node. |
| **Read the code before the `syscall` backwards** (chosen) | Needs nothing from the kernel, and costs nothing until a cut. |

Only the first and the last were built. We expected `mov $N, %eax` right before every `syscall`. In glibc 2.36 about a fifth of the sites have
something in between or load the number from another register. In 2.41 all cancellable calls share one site, whose number came from the
caller's stack by way of `%rsi`. So `call_number.c` follows the value through moves, and through one function entry. It knows a subset of
the instruction set and gives up on anything else. A test compares it with `objdump` on every site of the machine's libc. The tests of
parking and clocks also passed with Debian 13's glibc 2.41.

## Making the rest of the call

We first meant to finish the call inside the handler. But a handler of the program's that arrives meanwhile would then run on our stack,
and a second cut would have to park a thread that is inside the first. Returning to a few instructions that make one more call and restore
the registers keeps no state on any stack, and the next cut simply takes it up again.

Three things were wrong at first, or in the old code too:

- A signal of the program's that arrives **while the thread is parked** is delivered before the repeated call starts. `pause` would then
  sleep for ever, and so would a `read` under `alarm`. A call that is about to be repeated is therefore marked in `%rcx`, which the call
  itself overwrites, and the program's handler ends a marked call as the kernel would have.
- The reverse: a cut that falls just after the program's handler returns sees a true EINTR. The handler clears `%rcx` for that.
- glibc 2.41 acts on a cancellation only if its signal lands on the call itself. We judged the window too small to matter, and the test hung
  on its first run with that libc: both threads wake from the same cut at the same instant. Our handler now runs ahead of libc's.

The kernel does not say how long a `poll` has waited, so a few wrappers remain to note the start. A call that has none counts its time limit
from the first cut that meets it: late by at most its length, never early.

## The stack

Giving the kernel the program's alternate stack when it has one would have been simpler, but such stacks are often 8 KB and may be in use, and
a frame with AVX-512 takes 3.5 KB. So the kernel always has ours, and a handler that asked for the program's is moved there with its frame.
That would make a fortified `siglongjmp` abort, since it asks the kernel whether it is on an alternate stack. It is wrapped.

## The cut that did not stop within 20 s

One test failed about once in a loaded run and never alone. On one crowded core it stuck within 7 and 13 tries, and a debugger showed
libc's thread for asynchronous I/O, which blocks all signals, waiting for a lock that the parked first thread held. The gatherer gives up after
1.5 s for just this case. But by then the proxy's next signal is pending, so the thread was parked again on its way out of the handler, without
having run one instruction. A process now runs for 20 ms after giving up.

## Clocks

Each process used to work out its own offsets when it was restored, so parent and child differed by milliseconds, and a program that started
after the move had none. Now the proxy writes one set for the rank. Adding them in the `clock_gettime` wrapper of a new process would have missed
`clock()` and anything that reaches libc by `dlsym`, so such a process moves its vDSO aside and leaves a table of jumps, as a restored one has.

A condition variable's clock was read from a private field, whose offset changed in glibc 2.41. The library now initialises one of each kind at
start-up and compares their bytes.

## System V objects

They need no descriptor, and `/proc/sysvipc` names no owner for a semaphore set. Answering ENOSYS would make a program that checks no errors
finish with nothing done. So `msgget` and its relatives leave a note in the run directory, and a cut is refused while a noted object exists.

## A socket's time limit

The kernel starts a socket's limit afresh with each call, so a call that was made again after a cut could wait nearly twice as long, and `accept`
could wait for ever under frequent cuts. Two things were missing: when the call began, and a way to end it early.

| Option | Verdict |
|---|---|
| The thread's `se.exec_start` in `/proc`, for the start | It is on a clock that leaves out stolen time for each processor, so a wait could end early. Not built. |
| Wrappers that read the clock, once the program has set a limit on any socket (chosen) | `syscall()` is covered too. stdio and assembly are not, and are late once by at most the limit. |
| Shortening the socket's limit for the rest | Other threads and processes would see it. Not built. |
| A timer that sends the park signal to the thread when the limit is up (chosen) | The handler already knows how to end a call, and a signal that comes too late is invisible by design. |

## Thread ids, timers and datagrams

The proxy cannot put threads in the table of ids, since each process makes its own after the proxy has written that. So each restored thread
appends its pair to the same file. The first release's C reads only as many pairs as the header counts, and does not see them. With stable
ids, a timer that is tied to a thread is an ordinary timer, made once the threads are back.

libc serves `SIGEV_THREAD` from a thread that blocks every signal and keeps its host id in a private variable. Neither can be reached from
outside, so `timer_callbacks.c` does the same work with an ordinary thread.

Datagrams are copied with `SO_PEEK_OFF`. Draining and refilling, as for pipes, fails when the sender has closed. But the kernel marks an empty
message once it has been peeked at, and skips it afterwards, so a second cut would lose it in silence. Such a socket is refused until it is empty.

## How soon a refusal fails a job

Everything but System V objects used to get a minute to pass. Failing at once would break a job script that runs a container or `nvidia-smi` on its
way to the model. So the holder decides: a device, a sandbox or an unknown kernel feature in the rank's first process or its MPI program fails the job
after 2 s, and the same in another command still gets the minute.
