# Warm standbys

**The problem.** A replica won its term, and only then read and decoded all records. With 100,000 queued jobs three leaders in turn lost the term while loading, and none came up.

## Reading etcd

etcd 3.4 visits every key of a range even beyond the limit, and each page's range ran to the last key: 25 core-s for 400,000 records. Pages of 20,000 gave 3.5 s, but are still quadratic, and would be
hundreds of megabytes among the archive's pages. `ranges.py` bounds a range by a prefix that adapts to the count in each answer. Its test requires at most 20 visits a key.

## Following

A standby watches its own member, and keeps decoded tables and the running checksum (`following.py`). It claims a term only once it has read everything. Each page of the first read is taken at the newest
revision that the watch has delivered, so the read survives etcd's compaction however long it takes. Every commit is checked against the head's checksum, so a dropped event causes a new read and never a wrong state.
The checks on joining, on admitting and every hour no longer hold the records in memory.

A standby that also runs the state and the scheduler was not built. Those hold what only a leader knows, and would have to be derived from changes of rows.

The simulation gives each standby the commits that it waited through, half of them a record at a time and backwards, and compares the result with a fresh load.

## What is left of a failover

CPU seconds in one process, with 20,032 nodes and 100,000 queued jobs, on a loaded machine:

| Step | Cost | What was done |
|---|---|---|
| Telling the scheduler of the queue, and looking at each job | 4 to 4.6 s | Moved after the first leases, in 500 turns. [Only cuts](bugs/new-leader-plans-no-cuts.md) are planned meanwhile, or jobs would start out of order. |
| Building the state for the running jobs | 1.16 s | 0.94 s, once a node's memory was no longer summed rank by rank |
| The first commit, which rewrites every pilot | 12.8 MB | 1.4 MB with compressed rows |
| A full collection of cycles, which happened to fall here | 0.8 s | The heap is frozen when a term begins. |

The floor is the election, about 1.8 s with no records at all. At full size a status was answered after 3.9 s.

## A lone coordinator

It has no standby, so a restart loads everything. If a mirror is a commit behind, as is usual after a crash under load, the mirror is written afresh before users are answered.
At full size (1.3 GB) that failed: all agents were dropped 20 s into the term, and no user had an answer 70 s into it. The likely cause is that each mirror's refill held the commit lock while it read all records. Now the read
takes no lock, and the commits made meanwhile are laid over it. That was not measured again at full size. With 125,000 ended and 25,000 queued jobs on 2,048 nodes,
on a loaded machine, no job then paused, but users waited 32 s, and the leader grew from 394 to 1,245 MiB, since each refill loads its own copy. A mirror is now [sent only what it lacks](bugs/crash-refills-every-mirror.md).

## A replica's return

It reads its old disk out, is sent a snapshot, checks it and follows. That took 73 s at half size on a loaded machine. At full size the run's time was up after 90 s, before it had voted. It [might never have](bugs/joining-outlasts-etcds-history.md).
