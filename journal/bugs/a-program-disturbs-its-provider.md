# Calls that are harmless on TCP killed or hung a rank on a provider

Found by a model that read the lower half, and ran each case on `tcp`, `shm` and `tcp;ofi_rxm`. All passed on `tcp`.

| The program | What happened | Cause | Fix |
|---|---|---|---|
| Closes a `dup` of each descriptor | A hang after a move | The lock that tells the proxy that a rank lives was a POSIX one, which any close of the file ends. What such a rank holds is left out of the cut, and its peers drop what they send to it | The lock belongs to an open file that only a mapping keeps. That mapping is in no child, and ends at an exec |
| Calls `setgid` or its kin | SIGABRT, or the provider was blamed, so that the site would lose it for a day | libc has each thread repeat the call, in a handler of its own. That ran on the half's thread pointer. The polling thread gives every program a second thread | Towline wraps that handler |
| Jumps with `siglongjmp` or `setcontext` to a mask that blocks all signals | SIGSYS | The half's system calls need SIGSYS, and the mask was looked at only after calls that were known to change it | The jumps count as such calls |
| Has a `ulimit -f` | SIGXFSZ | `shm` grows a file. With any provider, the rank also wrote its messages in flight to a file | The half gets EFBIG, and the rank stays on TCP. The proxy makes the file of messages, and the rank fills a mapping of it |

**After the second fix,** two of six campaigns still stalled with a thread that calls `setgid` 3,000 times a second. libc's handler ignores a signal from another process id, which one that waited through a move has.
That would leave the caller waiting for ever with libc's lock on threads, and the polling thread unable to start. This was reasoned, not observed. The wrapper now corrects the id, in every process with threads.
A first try asked for the id before it had left the half, and so died of SIGSYS.

**The third fix missed four ways** to change the mask: `sigblock`, `sigsetmask`, a plain `longjmp` to a `sigsetjmp`, and a context's `uc_link`. The test died once it took them too. The first three are now wrapped.
libc follows a `uc_link` by an inner call, so a process that has entered such a context looks at its mask before each call into the half. That costs a system call for each poll, which is why not all processes do it.
A mask that is set by an inline `syscall` instruction is still not noticed.

**Tests.** `test_a_program_may_change_its_process_under_the_provider` and the next, in `tests/network/test_carrier.py`.
