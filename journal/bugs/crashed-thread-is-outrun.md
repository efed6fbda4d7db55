# A process whose thread had crashed could end with status 0

Found by a model that read `on_crash`: it held the faulty thread for the proxy, and nothing held the others. A rank whose second thread faulted, and whose
main thread went on to `MPI_Finalize` 100 ms later, gave a `completed` job. The unwinder is a new Python process, and the rank lived until that had read it.

**Tried.** The proxy copied up to 1 MiB of the faulty thread's stack and hung up, and the unwinder read the copy (the commit "Let a crashed process with threads die at once").
That only narrowed the window. On a loaded machine, by the time that the main thread had left, in six runs each:

| Time left | 1 ms | 3 ms | 10, 30 or 100 ms |
|---|---|---|---|
| Runs with status 0 | 6 | 1 | 0 |

Without Towline all gave 139. Giving no frames to a process with threads would have cost every OpenMP program its frames.

**Fix.** Before it calls the proxy, the faulty thread sends the parking signal to the others, and they stay in its handler. They run on only for as long as that sending takes. The copy was removed again.

**Test.** `tests/end_to_end/test_stuck_and_crashed.py`, with a thread that exits as soon as it sees the faulty one asleep.
