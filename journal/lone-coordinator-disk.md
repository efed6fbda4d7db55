# A lone coordinator with an empty or older disk

**Problem.** A deployment of two sites cannot run etcd's quorum, so it has one SQLite file. If that file comes back older, the
coordinator reuses epochs and job ids, deletes live checkpoints, and has lost acknowledged jobs.

My first plan was to have agents remember the highest term. That notices too little. A backup taken during term 3 and restored
after a crash in term 3 starts term 4, which is exactly what the agents expect. So the witness has to be a count of commits.

| Option | Verdict |
|---|---|
| Notice and halt | Safe, but an acknowledged job is lost with one disk, and a person must act. Kept as the last resort. |
| A log of commits as manifests in the content-addressed store | Needs a mutable head, and the collector would have to keep the log that tells it what to keep. |
| Mirrors that must acknowledge each commit | With the stores down or full nothing commits, not even the removal that would make room, and leases lapse. |
| Mirrors that are waited for only while they answer (chosen) | One more round trip for each commit, and no new way to stop. |

I first argued that best effort was enough even for an acknowledgement, since two sites' stores have answered a moment before it. A
review showed the gap: a mirror that is merely slow is passed over, and the start-up quorum then need not include the one that took
the commit. So an acknowledgement now waits until two sites have it, outside the commit loop. That would have made one store server
a single point of failure for submissions, so each site has two mirrors: a write needs either, and a start needs both. For other
commits, what remains takes two faults, and the stores' and agents' own memory then halts the coordinator.

The price is at start-up: it cannot tell that its disk is current until the mirrors of all sites but one have answered, so it waits for them.

Accepting a loss first needed a flag that told the stores to let an older coordinator in. Skipping a million terms, epochs and job
ids and a billion revisions does the same with no flag: every fence already admits a higher number.
