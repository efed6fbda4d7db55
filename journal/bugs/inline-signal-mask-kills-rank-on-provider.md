# A program blocks its signals in assembly, and runs on TCP but dies of SIGSYS at a site with a provider

**Open.** `tests/known_issues/cases/inline-signal-mask-kills-rank-on-provider/` shows it.

Kind: crash
Rank: 3
Area: Network
Promise: docs/networks.md says that a site's network "changes no result, and jobs move freely between different networks". docs/files.md, "A dynamically linked binary with such a call for process ids, signals or the current directory ... is refused."
Trigger: An inline `rt_sigprocmask` that blocks all signals, between MPI calls, with two nodes on `tcp;ofi_rxm`.
Expected: The job completes, or is refused with the cause and a remedy.
Got: It fails with "rank 0 was killed by signal 31 (Bad system call)", as the program's own fault.
Cause: The lower half's system calls need SIGSYS, and the mask is looked at only after calls of the C library that change it. The decoder in src/towline/host/raw_calls.py lets this call pass. Taken from the journal.
Repeats: 3 of 3
Control: On `tcp` the job completes.
Known: journal/bugs/a-program-disturbs-its-provider.md admits it.
Fix: Have the decoder note this call. Such a process should then look at its mask before each entry into the half, as one with a `uc_link` does, or stay on TCP.
Found by: the tester of the journal's leads
