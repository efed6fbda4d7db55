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

With 20 ranks a proxy held 185 descriptors at its peak. For each rank it has two output pipes, a second reading end of each to ask whether a writer is left, a listener for raw calls, a buffer, and during a cut a socket.
192 ranks therefore still do not start under a hard limit of 1,024. The failure now names `ulimit -n` and the remedy, but comes only after three tries.
The second reading ends could go, if the owner of the pipes answered that question. They also keep a writer from getting `SIGPIPE` once the proxy has closed its own end, so that change needs tests of its own.
