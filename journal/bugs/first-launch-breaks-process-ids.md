# first-launch-breaks-process-ids

Found by a model testing the fix of `ranks-share-pid-and-temp-file`. With no move, `ionice -p $$` failed beyond the first node, a lock's owner looked dead, and Fortran's `I7` of `getpid()` gave stars.

**Cause.** That fix translates ids from a job's start, so every gap in the translation showed at once, where it had needed a restore. And a generation makes an id longer than any of Linux's own.

**Fix.** The rarer calls are translated too (`native/image/pid_calls.c`, `direct_calls.c`), and so are a traced program's ids and paths in `/proc`. Until the first restore a host's id still names its process. Each node shows its first ids from its share of those between 4,194,304 and 10,000,000, and uses its generation only beyond that.

Two other ways lost. Using up host ids until each node is in a range of its own needs no translation, but holds only for the first few hundred processes. Leaving ids alone where nodes share a kernel would mend only the lab.

An inline system call, `ptrace` and a priority-inheriting futex that a program fills in itself still need the host's id.

**Test.** `tests/image/test_scripts.py`.
