# Leads on processes

| Lead | Result |
|---|---|
| A stale cached hash labels a checkpoint's copy of an outside file | **Fixed.** A file that was rewritten with its old size and time passed for unchanged. Copies now go by the ctime. `tests/image/test_shared_places.py`. |
| Process ids wrap after 255 restores | **Fixed** with `ranks-share-pid-and-temp-file`: a restore passes over the generations that live processes hold. `tests/image/test_processes.py` goes round 600 restores. |
| Times in `/proc` are the new node's | **Fixed for start times.** `psutil` took a restored child for another process, and `kill` raised "its PID has been reused". A process now keeps its start, and the uptime and the time of boot follow the rank's clock. `tests/image/test_scripts.py`. The processor times [go on too](bugs/proc-times-start-again-after-move.md). |
| `/proc/self/maps` after a move | **Tried, and holds** as the manual states it. A library of the job's and one that the new node lacked both showed a path that exists. The second is the node's cached copy, named by its hash, so a program that looks for files beside that path would not find them. |
| `CPUID` cannot fault and the site states `cpu_flags` | **Not tried:** every processor at hand can fault. Nothing can hide features there, so a job keeps off such a node unless the operator states the flags, which the manual explains. |
| Guard pages on Linux 6.13 | **Not tried:** it needs that kernel. |
| The memory limit misses orphans and the children of other threads | **Fixed** with `memory-limit-counts-children-again`. |
| `strace true` hangs after a move | **Fixed,** with four other faults of debuggers: [debugger-stalls-the-job](bugs/debugger-stalls-the-job.md). |
| `/proc/self/exe` after the program's file was replaced | **It ran the new program,** and now fails with the cause: [replaced-program-cannot-run-itself](bugs/replaced-program-cannot-run-itself.md). |
