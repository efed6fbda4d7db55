# Whose records they are, and how new

**Problem.** The guard against old records compared counters, and only for a lone coordinator. Nothing said which deployment a disk, a
mirror or an agent's file belonged to, so the copy with the highest term won, and empty records passed for a harmless loss.

| Where the id comes from | Verdict |
|---|---|
| The authority's certificate | Replacing all credentials changes it, and must keep the jobs. |
| `deployment.toml` | Says nothing of a disk: the same file with an empty `path` is the very case to catch. |
| Drawn at the first term | A coordinator that starts on a wrong, empty `path` would then mark empty stores and agents as its own, and undoing the edit would find strangers. |
| Drawn with the first job (chosen) | A job needs stores that have accepted this coordinator. Records with no id can claim nothing, so they halt when a site remembers one. |

The id is in `Meta`, not in `Lineage`, which forbids unknown fields. It is a promise like any other: stores and agents remember it only once
a witness has it (`is_id_lasting`). Otherwise a lone coordinator that lost its disk in that instant would draw a second id, and find its own
stores foreign.

| On a mismatch | Verdict |
|---|---|
| Always halt | A halt is stored, so one reused `path` at a new site would stop every job even after the edit is undone, and `accept-loss` would collect the other deployment's data. |
| Let the agent forget its state | If it is the coordinator's disk that is foreign, every running job is stopped. |
| Refuse the stranger, unless the records have no id (chosen) | Nothing is deleted on either side, and `towline sites` names the `path`. |

**Listening first.** A new leader answers for jobs only when the agents have said what they were promised. Waiting for all of them would add
a lease to each failover in which a site is lost with its replica. But an agent that still holds a lease has heard of every promise up to a
second ago, and a restore restarts the agents. So one such agent is enough; otherwise it is all of them, or `lease_s`.

**What is still unseen.** Each promise is sent to the agents as it is made, and saved at once, since renewals alone left two seconds
uncovered. A user's answer does not wait for that, so one whose agents all stop in that instant is lost unnoticed. A foreign store from
before the ids is recognised only if its mirror is ahead of the disk; if it is behind, it passes for a lagging mirror of this deployment.
Two lone coordinators at the *same* site with one identity are told apart only by `revoke`.
