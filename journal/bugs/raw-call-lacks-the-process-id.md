# An inline system call did not know a rank's process id

Found by a model that tried to break the fix of [ranks-share-pid-and-temp-file](ranks-share-pid-and-temp-file.md). Beyond a job's first node an inline
`kill(getpid(), 0)` gave `ESRCH`, where `7f5d46f` needed a move for that. After a move it could reach a stranger that had the old id.

**Cause.** Ids are made up so that they last through moves and differ between nodes, and only the library translated them.

**Fix.** The seccomp filter hands a call to the proxy if it names an id above the kernel's, or one within three ranges around the ids that restored
processes had on a first node. The proxy cannot change a held call, so it traces the thread, has the call made again with the kernel's ids, and lets go
(`pilot/files/tracing/raw_ids.py`, `tracer.py`). Where it may not trace, the job fails with the cause. Static programs get the same table of calls.

**Cost.** A trip to the proxy for such a call, and for the library's own if a new process's id happens to lie in those ranges. A timer of 0.9 ms breaks most
trips off, so that 50 calls took up to 39 s, with right results. The filter has room for three loaders' call sites, where it had four.

| Option that lost, by reasoning | Why |
|---|---|
| `SIGSYS` and a handler in the library | gfortran's runtime takes that signal, and a thread that blocks it dies. |
| The proxy makes the call itself | A signal would have the wrong sender, and `wait4` or `ptrace` cannot be made for another. |

What remains is [raw-call-gives-the-nodes-id](raw-call-gives-the-nodes-id.md) and [old-kernel-lets-raw-call-see-site](old-kernel-lets-raw-call-see-site.md).

**Test.** `tests/image/test_scripts.py`, the two tests of inline calls.
