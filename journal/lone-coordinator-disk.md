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

Best effort is stronger here than it sounds. The commits that carry a promise (an acknowledgement, a checkpoint, an output) each
follow an answer from two sites' stores, so two mirrors were in reach a moment before. What remains needs two faults, and the
stores' and agents' own memory then halts the coordinator.

The price is at start-up: it cannot tell that its disk is current until all mirrors but one have answered, so it waits for them.

Accepting a loss first needed a flag that told the stores to let an older coordinator in. Skipping a million terms, epochs and job
ids and a billion revisions does the same with no flag: every fence already admits a higher number.
