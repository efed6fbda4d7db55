# A process whose thread has crashed can end with status 0

Found by a model that read `on_crash`: it holds the faulty thread for the proxy, and nothing holds the others. A rank whose second thread faulted, and whose
main thread went on to `MPI_Finalize` 100 ms later, gave a `completed` job. The unwinder is a new Python process, and the rank lived until that had read it.

**Narrowed.** For a process with several threads, the proxy copies up to 1 MiB of the faulty thread's stack and hangs up. The unwinder reads the copy. Such a process no longer
queues behind other crashes, and the proxy reads `maps`, not `smaps`, which walks all memory. On a loaded machine, by the time that the main thread had left, in six runs each:

| Time left | 1 ms | 3 ms | 10, 30 or 100 ms |
|---|---|---|---|
| Runs with status 0 | 6 | 1 | 0 |

Without Towline all gave 139. A busy proxy makes the window longer.

**Why it is open.** Only the process itself can close the window, and the C was at its limit of lines. The handler could park the other threads first, or skip the proxy
unless `__libc_single_threaded`. The second costs every OpenMP program its frames. SIGSTOP from the proxy was not tried: it comes as late, and stops the thread that serves the reads.

**Tests.** `tests/pilot/test_crashes.py`, and `tests/known_issues/test_crashes.py` for what is left.
