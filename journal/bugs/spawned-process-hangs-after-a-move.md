# A spawned process hung just after a move

Open, and the cause is unknown. `tests/end_to_end/test_spawned_processes.py` showed it once, on a loaded machine.

The logs say this. The job moved its lead to a site that had none of its data, and its other rank stayed on its node. The order for that move overtook one for a periodic cut. The other node was ready before the lead had started its files.
One second after the restore a cut began, and failed with "sh did not stop within 20 s". That `sh` is the shell that starts each spawned process. The job had not ended 280 s later, and nothing else was logged.

| Guess | What was done | Result |
|---|---|---|
| The test fails often enough to be caught again | 60 runs, five at a time, under load | All passed |
| A shell that is saved while it starts cannot be restored | 134 holds and releases of jobs that spawn with no pause | No hang |
| The first spawn at a new site hangs | Over 80 such moves, each in a new lab | No hang |
| The shell waits for a request about the job's files | Read | Those are answered within 20 ms, so it could have been parked |
| A late `remove_reader` takes the reader of a reused descriptor | Read every call | None found |

The likeliest wait that is left is the question that `exec` asks about the software. It has no time limit, the process cannot be parked meanwhile, and a task that is cancelled by mistake leaves no trace.
The proxy now logs a question that has had no answer for 30 s, which would confirm that. Silence would not rule it out, since the question may be unread, or the answer's `sendto` may have failed.
Nor do the logs say which node had the shell. The next step is to log its node, system call and blocked signals where `parking.py` gives up.
A limit that restarts the job was not added, since a sound answer may wait long for a large file or for a site that is cut off.

**Test.** `tests/known_issues/test_spawning.py` repeats the move, and has not shown the hang yet. The test that did show it is unchanged.
