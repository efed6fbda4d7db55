# The archive of ended jobs

**The problem.** At `eda2cb8` the leader held every job that was not removed, decoded, with a status beside it: about 50 KB each. With 30,000 ended members a failover
took 29 s and paused every running job. With 60,000 it took 137 s and 3.1 GB, and an admin's timeline blocked the leader for 8.8 s. A year has 500,000, and the limit was 200,000.

## Where the jobs go

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| In the chunk stores | `status` would depend on the stores, and the archive would need its own repair, backup and rollback rules. |
| In the control store, read on demand | The state is synchronous. Every path that may meet an old job (keys, `--needs`, a script's `sbatch`, a late report) would need a prefetch, and a missed one is a wrong answer. |
| A record for each job, compressed with a shared dictionary | Half a million more keys to load and hash, and the dictionary would keep a removed job's environment for ever. |
| **Pages of 32 jobs, as ordinary records** | Checksums, mirrors, salvage, backups and rollback detection need no change. Each replica must hold a copy. |

A page is a listing and a body (`state/archive.py`). A member with 20 checkpoints, 6 incarnations and a 4 KB environment takes 1.4 KB with its `copies` row, so 500,000 take 662 MiB. The benchmark
gives each its own times, figures and nodes, since clones would compress far better. That is too much for the leader's memory, so a replica keeps its copy in a nameless file (`page_file.py`), with a CRC for each page in memory.

Removing a job rewrites only the listing, and the body follows in the background. Otherwise removing 5,000 scattered jobs would recompress 5,000 pages in one commit.

**No caller knows.** A look-up in `tables.jobs`, `specs` or `stories` falls through to the archive, and a `put` brings the job back out in the same commit. Only iteration leaves archived jobs out. So the work was to find the two dozen
scans, and not the far more numerous look-ups. Names, aliases and `last` use a catalog that is made from the listings.

**Their data.** Each root keeps its `copies` row, so a repair is the same code. What could not stay is listing a third of a million roots for each collection. They are grouped by their holders, in short packed lists
(`archived_roots.py`), and `StoreAdmin` compares lists before roots. An audit's verdicts are committed 500 at a time, those of live jobs first, and no collection begins until all are in.

**Migration** is ordinary archiving: each page is one commit, so a kill loses nothing. A later release that changes `Job` or `JobSpec` must also read the rows inside pages.

## Long queues and long answers

- Jobs that have never been placed are indexed apart (`job_index.py`), and no regular scan visits them. One that waits for another job is no longer looked at on every tick.
- Whatever is long takes turns (`turns.py`): the tick over 2,500 running jobs (13 turns of 5 to 9 ms), lists, pilots and the timeline (116 turns, the longest 22 ms). The timeline shows at most 10,000 jobs.
- A probe worked out every running job's next cut: 66 ms, eight times in 5 s. It now does so only if one might not fit: 4.5 ms.
- A full collection of Python's cycles takes 0.8 s at this size. Survivors are now frozen until the heap has doubled (`garbage.py`).
- Members share the equal fields of their specs, and a status is kept only while a change is not shown yet. These two were not measured apart.

## Figures

`docs/performance/coordinator.md` has the one run at full size. It shared its 32 cores with the same benchmark on a lone coordinator. `eda2cb8` cannot hold this load, so there is no alternating comparison.

## What is left

- An array of 1,000 with 4 KB of environment holds the leader for 0.12 s, and its commit takes 0.2 to 1.1 s, since each spec is stored whole.
- After a store is wiped, it reads every root's manifest from other sites before its audit, though [repairs no longer wait for that](bugs/archive-repair-waits-for-the-audit.md). With 83,000 roots the audit had not ended after 90 s on a loaded machine, so repair at that size was never seen.
  While many roots lack a copy, each collection at a third site lists them all.
- A collection still visits each distinct input of the queued jobs, and `submission` rows stay decoded. Both are cheap with arrays, and were not measured with single jobs.
