# The limits of a host: processes, open files and neighbours

A model that reviewed `deaa6be6` against public reports found three limits that a large site meets and nothing budgeted.

## A farm of waiting steps

`srun ... &` in a loop, and then `wait`, keeps one live process for each waiting step in the script's rank. No image held more than 1,023.

The review proposed a table that grows. None was needed: the restored rank's table of ids has had 16,384 entries since level 1, for threads, and only the proxy's check still had the first release's number.
That check now counts processes and threads together. Before, nothing counted the threads, so a rank with more than the table holds would have come back with wrong ids.

The first try with 5,000 steps had not been saved after three minutes. Each background command opens `/dev/null` anew, and each descriptor was compared with every earlier one of that file: 12 million calls of `kcmp`.
That call also orders open files, so the search is now a bisection.

| Real processes, one run, on a machine at a load of about 110 | Seconds |
|---|---|
| The pause of a cut of 5,000 waiting steps, 590 MB | 22 |
| From `hold` until it counts | 62 |
| From placed until it runs again | 48 |

Each step then ran exactly once. The pause is still 4 ms a process, and the proxy needs an open file for each during a cut.

## The login host

`doctor` compares `node_limit` with the hard limit on open files, at the agent's two for each node, and with Linux's table of neighbours. Both are warnings, since a site seldom holds all its nodes, and they may lie behind a router.
It also makes a small index in a store's `path`, and fails if that cannot be done. The review suspected that SQLite's log needs shared memory there, and my first check tried just that. It would have failed sound paths:
the stores open their files as `unix-excl`, which needs only a lock.

## A full node

A proxy held 7 descriptors for each rank at a cut, and 9 if the rank printed: two output pipes, a second reading end of each to ask whether a writer is left, two spools,
a listener for raw calls, a buffer, and the socket of a parked process. 192 ranks under a hard limit of 1,024 leave about 4.5.

| Change | Saves, for each rank |
|---|---|
| The pipes' owner and the rank's watcher share one reading end (`process/read_ends.py`). Asking the owner instead would have let a writer get `SIGPIPE` once that had closed its end. | 2 |
| Only the spools that were written last stay open, a 64th of the limit. Opening one for each write would flush it each time on NFS. | Up to 2 |
| A start opens the standard files of 32 ranks at a time, and a restore those of 16, just when it hands them over. Before, both held all at once. | 3, at those times |
| A cut takes only as many buffers as descriptors are spare. The other processes are read while they are parked, as when memory is short. | Up to 1 |

With real processes, 192 ranks then peaked at 945, with buffers for 136 of them. They are also saved and restored under that limit while each prints to both streams.
One file in memory for several ranks' buffers would have kept the short pause for all, but writes to one such file take turns. It was not tried.

Not covered: ranks that each run under a wrapper, which need a socket for each process, and `srun --input=all`, which needs two more for each rank. Both fail by the limit's name.
