# Process images

## One interpreter, no tracing

**Problem.** Sites give no privileges, and some set `ptrace_scope` to 2 or 3, which rules out `process_vm_readv`, `/proc/pid/mem` and
`pidfd_getfd`. The prototype ran system calls in a forked child over a socket. We kept the interpreter and run it in the parked
process itself, with one addition: descriptors pass over the socket. The proxy then opens every file of a restored process with
plain Python and hands it over, and dups, pipes between processes and inherited offsets all fall out of that.

## Shielding ranks from the queue's signals

| Option | Verdict |
|---|---|
| Catch them, and drop those whose sender is not ours | The sender may be gone before we look. A dropped signal still breaks a `read`. Between `exec` and our constructor the default action is back, and a script is in that window all the time. |
| Block them | `sigwait` and `sigpending` show them, and the program's own never arrive. |
| Ignore them in the kernel, and give the program a real-time signal for each (chosen) | Ignoring survives `exec`, so there is no window, even in a static child. The cost is translating masks and wait statuses, in calls that we had to wrap anyway. |

The park signal is SIGURG for the same reason. The prototype's real-time signal killed a process that was inside `exec`; SIGURG is
ignored by default, so the proxy can simply repeat it.

## Process ids

A shell keeps its children's ids, so a restored tree needs them back. A pid namespace would do it, but user namespaces may be off.
The usual table of old and new ids has two holes: a new child can draw an id that a restored process still goes by, and a stale id can
name a stranger, perhaps another job's rank, since all jobs share an account. Host ids have 22 bits, so a process born after the n-th
restore is its host id plus n << 22. No id is ever used twice. `/proc/<getpid()>` then broke psutil, and is translated too.

A blocked `waitpid` has a host id in a register. We sleep in `waitid(WNOWAIT)`, which takes nothing away and so may be wrong after a
restore, and collect with `WNOHANG` while all signals are blocked. A counter would not do there: bash leaves its handlers by `longjmp`.

## Paths

A restored script runs its binary with the environment that it had at the first site, and `ld.so` caches its search path. Rewriting
the environment at `exec` mends only the first. A fixed symlink in `/tmp` needs a name that is free on every node. Paths through an
inherited descriptor, `/proc/self/fd/1023/...`, mend both and need nothing from the site.

We first thought that this made `exec` wrappers needless. Then `export LD_LIBRARY_PATH=/usr/lib/x86_64-linux-gnu`, an ordinary line in
a run script, loaded the site's MPICH and crashed. Each `exec` now puts our entries back in front.

## What was nearly refused

The first version refused every socket and all shared memory. But where SSSD serves user names, libc keeps its socket open after one
lookup, so a job could have failed for being a bash script. Connections to such services now come back closed, which their clients
expect after a restart of the service. (Tested against a stand-in, not SSSD itself.) Socket pairs came next, for `asyncio`. Nothing in
`/proc` links their ends and `sock_diag` may be absent, so the proxy has the kernel name each end, and asks each for its peer's name.

## Another processor and kernel

Four programs went from an AMD EPYC with AVX-512 on Linux 7.3, to QEMU's Haswell on Debian's 6.1 as `nobody` with `ptrace_scope=3`,
moved once there, and came back: the threaded state test, Fortran with OpenMP, numpy, and a bash pipeline. All numbers were equal.
The Fortran run printed one more line, an error from `ld.so`. A `dash` had been parked between its `getuid` and `geteuid`, came back
as root, took itself for setuid and dropped its rights. The window is two system calls wide on real hardware and the account's id must
differ between the sites, so it is left. Giving the old id for ever would break `getpwuid` at the new site.

CPUID faulting was an experiment in the prototype, because it shares SIGSEGV with the program. With every handler behind our own it
came almost free. It stays off where the processor has nothing to hide.

## A program that spins on the clock

A process inside the vDSO passed the signal over, and the proxy repeated it 50 times a second. We thought that some would always land
outside. Where the vDSO makes a system call, almost none does: a loop over `clock_gettime` was not parked in 20 s. The three clock
functions now park their thread on return.
