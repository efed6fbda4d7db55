# Stopping a job keeps its work

## The problem

Under `mpiexec` or `scancel`, a stopped program's files are simply there. Under Towline they live on a pilot's disk until a cut, and a
cancel was one commit: set `cancelled`, send `Stop`. Real processes showed what that cost:

| Input | Got |
|---|---|
| Ctrl-C, SIGTERM, SIGHUP or a closed pipe during `run`, after five files were written | None, and the temporary store was deleted |
| `cancel`, 17 lines and 17 files after the last checkpoint | Nothing from `logs` or `fetch` |
| A cancel just after the program's exit (simulated) | The finished output was thrown away |
| SIGUSR1 to `run`, which asks many models to write a restart set and stop | `run` died with 138, and all files were lost |

## Options for the cancel

| Option | Why not, or why |
|---|---|
| Order an ordinary parked cut, then stop | It stores memory, 256 MB a rank that nobody will read, and is refused while a rank holds a socket. In `files` mode it waits for a marker that may be hours off. |
| Have the lead report `Exited` after a kill | Any `Exited` with no failure reads as success, and one with a failure uses a retry. |
| Set `cancelled` at once, and attach the files later | An end would change after a user had seen it. `cancel; fetch` would race. |
| **Record the decision, `Halt`, and let one commit end the job with its files** | Chosen. The final cut is the one that a failed job already gets. |

The price is that `cancel` takes as long as storing and copying the changed files, and the slots are held until they are stored.

A single time limit fits nobody: 90 s loses a large output on healthy stores, and 15 minutes is too long to wait for a site that is cut
off. So the limit is `patience_s` while anything is known to be wrong, and ten times that otherwise. Both later came to count only time
without progress: see [one-end-for-every-job.md](one-end-for-every-job.md).

A kill can find a process in the middle of a rename, which the files library can only report as a torn state. So the ranks are parked
first, for at most 2 s. Failed jobs gain from that too.

## Options for signals

Sending the signal straight to the lead, over the connection that carries live output, is a few lines. But a signal sent during a move
would be dropped, and one followed by a restart would be undone: the model would never write its restart set, and would run on for
hours. So the job's record lists the signals, and each snapshot says how many its processes have had. The lead passes a signal on under
the lock that cuts take, so no cut has it in some ranks only. Processes that start afresh get none of the earlier signals, since they
would not have their handlers yet.

## Signals to `run` itself

Raising `KeyboardInterrupt` from the handler was the first design. `timeout` and a closing terminal both signal twice, and the second
one then broke off the fetch. Handlers now only queue the signal. Output is shown by another thread, so that a reader that has stalled
cannot hold up the cancel.

A batch system sends SIGTERM to every process, which also ended the temporary deployment that held the files. Its supervisor now passes
over that signal and starts the daemons again, and the cancel goes through two seconds later.
