# A raw `openat` at the loader's offset in a page sees the site's files

**Until it was fixed.** Found by a model that ran the known bugs, with a program that arranges it. By chance it hits about one raw call site in 3,000.

**Cause.** A seccomp filter outlives `exec`, so it knows the loader's calls only by their number and their offset in a page.

| Option | Why not |
|---|---|
| A second filter with the loader's real address, once a process has started | It outlives the next `exec` too, and then stops the new loader's calls. A process may have only one listener. |
| Hand the loader's calls to the proxy as well | A signal handler without `SA_RESTART` then fails `dlopen` with `EINTR` ([files-guard.md](../files-guard.md)). The kernel's flag against that covers only calls that the proxy has already received. |
| Search programs for a `syscall` at those offsets | The two bytes occur by chance in large programs, and code made at run time is missed. |
| Also compare the flags | The usual `O_RDONLY` with `O_CLOEXEC` is what the loader passes. |

The second was then built, by giving the filter no call site. On 32 shared cores, with real processes:

| | Today | All to the proxy |
|---|---|---|
| 300 runs of `/bin/true` | 0.8 s | 1.8 s |
| 20 starts of Python with three extension modules | 1.1 s | 1.8 s |
| Failures of 100 `dlopen`s under a timer of 0.5 ms | 0 | 82 |

That breaks ordinary programs, so it was undone.

The third was built too: a program of the job's with the bytes of a `syscall` was traced, as a Go program is. Started from a script, the test's program then found its input.
It was undone, since tracing stops a process twice at every call. Of 146 dynamically linked programs of over 1 MiB on a Debian 12 machine, 140 have those bytes in their code, and 5
have them at one of the loader's offsets. It also missed libraries, a rank's first process and any restored one.

**Fix.** Such a binary is found by decoding it, and is refused or kept off the node. See [raw-calls.md](../raw-calls.md).

**Test.** `tests/image/test_raw_calls.py`.
