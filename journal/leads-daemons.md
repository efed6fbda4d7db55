# Leads in the daemons

Suspected bugs that had no case, and what became of each.

## Fixed

| Lead | See |
|---|---|
| A cut's candidates are dropped before the placement can still refuse | [refused-placement-drops-a-cut](bugs/refused-placement-drops-a-cut.md) |
| `most_nodes` does not lower the site's limit | [narrowed-pilots-hold-part-of-a-gang](bugs/narrowed-pilots-hold-part-of-a-gang.md) |
| After a failover, completed jobs keep their slots and refuse `remove` | [remove-refuses-a-completed-job](bugs/remove-refuses-a-completed-job.md). The slots still wait for the lease. |
| `rerun --failed A B`, where B needs A | [rerun-of-a-chain-fails-at-once](bugs/rerun-of-a-chain-fails-at-once.md) |
| A restart set is dropped although the server is only restarting | [restarting-server-drops-restart-set](bugs/restarting-server-drops-restart-set.md) |
| A helper with a socket keeps a plain `after` step from being saved | [helper-keeps-after-step-unsaved](bugs/helper-keeps-after-step-unsaved.md) |
| `wall_limit_s = inf` | [inf-in-the-deployment-stops-pilots](bugs/inf-in-the-deployment-stops-pilots.md) |
| With `patience_s = 4` pilots never join | [short-patience-ends-sound-pilots](bugs/short-patience-ends-sound-pilots.md) |
| Two deployments with one `s3_url` | Earlier: [two-deployments-share-one-s3-url](bugs/two-deployments-share-one-s3-url.md) |
| All three coordinators stop leading on the way to 150,000 jobs | Earlier: [slow-load-leaves-no-leader](bugs/slow-load-leaves-no-leader.md). Not run again. |
| A refused `remove` has already ended a stuck job | [refused-remove-ends-a-job](bugs/refused-remove-ends-a-job.md) |
| This release's `down` on an earlier one's daemons | [down-saves-nothing-of-earlier-release](bugs/down-saves-nothing-of-earlier-release.md) |
| Gathered outputs are cached without their inputs | [gathered-output-keeps-other-inputs](bugs/gathered-output-keeps-other-inputs.md) |
| A failed attempt with retries left waits to store its files | [retry-waits-for-discarded-files](bugs/retry-waits-for-discarded-files.md) |
| A member that waits for room keeps its turn | [member-without-room-keeps-its-turn](bugs/member-without-room-keeps-its-turn.md) |
| From one coordinator to three and back | [old-mirror-revives-given-up-jobs](bugs/old-mirror-revives-given-up-jobs.md) |
| With a coordinator of `7f5d46f`, `why` does not name the older side | [why-promises-a-refused-start](bugs/why-promises-a-refused-start.md) |
| The log's advice before `adopt-records` | [log-advises-emptying-the-last-copy](bugs/log-advises-emptying-the-last-copy.md) |
| A refused output drops other jobs' older checkpoints | [refused-output-drops-checkpoints-in-vain](bugs/refused-output-drops-checkpoints-in-vain.md) |
| SIGILL at a site that lacks an instruction | [older-site-fails-job-with-sigill](bugs/older-site-fails-job-with-sigill.md) |
| A job that the scheduler takes for `starting` is stopped with no cut | [unreported-start-is-stopped-unsaved](bugs/unreported-start-is-stopped-unsaved.md) |
| An overdrawn site whose agent restarts, and a budget just above what is spent | [edited-budget-leaves-no-time-for-a-cut](bugs/edited-budget-leaves-no-time-for-a-cut.md) |
| An exit status of 132 is taken for SIGILL | In part: [exit-132-passes-for-sigill](bugs/exit-132-passes-for-sigill.md) |
| A pilot is refused around `down` at a `local` site | [down-refusal-blames-the-sites-size](bugs/down-refusal-blames-the-sites-size.md) |
| Agents, or daemons of different sites or kinds, with one `path` | [two-sites-share-a-path](bugs/two-sites-share-a-path.md) |

## Tried, and holding

| Lead | What was seen |
|---|---|
| A user's older file, after every store has changed its address | `logs`, `fetch` and `run` work, on real daemons. |
| A purge of both copies of an output | `fetch` exits 1 and puts no file under its name. `status` says that every copy is destroyed. |
| 100 members of 100,000 ranks with programs of different sizes | 4 s in the scheduler on nodes of 128 slots, within a lease. The time grows with the nodes of a job, and smaller nodes were not tried. |
| A replica is removed just after "member votes" | Not in nine restarts of three real replicas, each stopped as soon as the last had voted. A host that had been silent rather than down was not tried. |
| Stores of mixed releases | With servers of `7f5d46f` or `e28670a` beside this release's, in one site and across two, a job was cut, moved twice and fetched whole, and `remove` freed all. A fetch keeps its data for two minutes longer, under any release. |
| A saturated link cuts a cancel short | Three jobs of 50 MB behind 4 MB/s, with a lease of 4 s, kept all their files. The cancel took 170 s, and said meanwhile that the sound store had fallen silent. Four more runs, at 1 and 4 MB/s with one or two servers and gateways, never said so. A connection that brings nothing for half a lease is given up with those words, and tried again. |
| A third site's cached inputs are not freed for an output | They are, within seconds, whether the node or the second copy waits for the room. A third copy that has been confirmed is [not](bugs/third-copy-is-never-freed.md). |
| S3 chunks count on their ETag | They do for a checkpoint, as `docs/storage.md` has always said. Bytes that were changed under an unchanged ETag passed that check, and were found and dropped by the first read and by an output's check. |
| Disks that seem empty and then come back, and stores that are filled at random | 400 seeds in the simulation and 9 on real daemons lost nothing, and got all room back. Both are now tests. |
| `down` misses a pilot that is starting | Fourteen times `down` came up to 1.5 s after `up`, with a job waiting. No pilot was left, nothing was warned of, and the job's output was right. |
| The back-off after a long `down` | Its refusals count as a queue's. After 30 s, 90 s, 10 minutes and an hour of them, the scheduler asked again within 29, 59, 149 and 899 s: never later than the refusals had lasted. A new leader asks at once. |

## Read, but not tried

| Lead | Judgement |
|---|---|
| A backfilled job whose cuts fail holds reserved slots | It does, until a cut works or it ends. Stopping it would lose its work. One that can never be cut gets no loan. |
| Stops with no cut for a spent budget, a full quota or a cut that would queue | The work since the last checkpoint is done again. `end` names it if the job ends there. |
| `over_budget` is kept for a term, and forgotten at a failover | It is judged afresh from the stored hours. See [cut-off-pool-overruns-budget](bugs/cut-off-pool-overruns-budget.md). |
| A batch site that has granted nothing is never taken for full | Its requests are bounded by `max_pilots`, and hold no nodes. |
| A refusal from `sbatch` with "to contact" or "temporarily" | It is tried again after growing pauses, and shown in `sites`. A request that may have been accepted must not count as refused. |
| A new leader's scheduler is not told of released pilots, so it may exceed `max_pilots` | The agent counts every pilot until the queue has let go of it, and holds the submission back. |
| A site whose provider was removed keeps using its pilots | No job is placed at a site without a provider, and its agent does not start. Its pilots end after `orphan_s`. |
| A site is taken for full only after four times `patience_s`, however short its waits | Meant: a pool that grants within a second would count as full after any hiccup. The manual now says so. |
| A command keeps a narrow baseline after a site's `cpu_flags` are corrected, even from a run that failed | It does, since the bits would change. Other `--site` options start it afresh. |

## Not tried

A member that waited 25 s for slots, and a link
that stays booked; etcd 3.6, which was not to be had.

Models that tried to break the fixes left these, from reading or from one sighting:

- The room that a refused cut needs is summed over its nodes, so data that they share counts several times, and a job may wait for more than it needs. [Reproduced](bugs/roomless-job-asks-for-too-much.md).
- Small chunks that a move to a bucket had copied to `path/chunks` were still there 25 s after `remove`. [Reproduced](bugs/new-bucket-leaves-old-files.md).
- Revoking a `local` site's agent loses its jobs' unsaved work. `down` warns, with the wrong cause.
- A drain while the other site's store was full lost 19.5 s of work.
- While no cut can count, unused pilots are still requested and released: five in 35 s, at a wall limit of 25 s.
- A site that its budget has closed does not open again for a spanning job that it could afford.
- With wall limits under about 17 minutes, the agent's reserve for waiting requests may end a budget's pilots early.
- Under Intel MPI, 15 of 7,500 lines of a random test of collectives differed from its launcher's. [That is the order of additions](bugs/intel-collectives-differ.md). Under Open MPI that test stopped near an `MPI_Ialltoallv` on `MPI_COMM_SELF`, and stock stopped earlier.
- An abstract socket that serves as a lock has one winner on each node, and `script` cannot make a pseudo-terminal.
- A template that is piped into `run` stays unfilled, and a job file's `stdin` wins over `< FILE` with no note.
- The trial cut may fail a short job whose `before` helper holds a socket, while another node waits for a monitor.
