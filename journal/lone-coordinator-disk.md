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
a single point of failure for submissions, so each site has two mirrors: a write needs either, and a start needs both.

## Everything that a user has seen

That left every other commit. I had counted a lagging mirror and a lost disk as two unlikely faults. But `towline init` puts the coordinator
and its site's store on one disk, so a cut link and one dead disk took back checkpoints, ends and cancels, and then needed an operator.

With two sites and one cut off, whatever is committed has one copy. So no rule both moves jobs and loses nothing.

| Option | Verdict |
|---|---|
| Every commit waits for two sites | A cut stops all leases. |
| Write to any two of four mirrors, start from three | Sound only if the home site's mirrors fail apart from the coordinator. |
| Promises wait, out of sight; the rest may be lost, and is recovered from (chosen) | A checkpoint, an output and a submission need the other site's store anyway. The price falls on `cancel`, which takes effect but cannot be confirmed, and on status after a restart during a cut. |

What made it harder than it looked:

- **The highest revision is not the best mirror.** A lost tail of 50 commits can come back on a mirror that was down, and outrank a shorter
  line that holds an acknowledged job. The old code had this hole. Ranking by term fails too, as two starts that cannot see each other pick one
  number. So a term is *proven* only when all witnesses have answered and one holds its number, and only proven commits rank.
- **A lost commit may hold a leased epoch.** The old records then name its predecessor, whose ranks may be alive and paused behind the cut.
  Withholding all leases for one lease would pause every job at each restart. An incarnation whose lease has never lapsed cannot have a
  successor, so those are renewed at once, and the rest when all agents have reported.
- **Recovery must not be automatic after a restore from backup,** which looks the same. Leases carry the newest promise that users were told of,
  and an agent that knows a later one forces the halt.
- **Nor in an unproven term.** It skips the stores' fences, and would have collected the other site's data on the word of an empty disk.
- **Epochs are not enough evidence.** The simulation lost a commit that had only stopped a job, and the job read `running` for ever. Agents now
  tell which revision they last obeyed.
- **Accepting a loss halted again** if an agent had seen a higher epoch of a job that was kept. No test had lost an epoch.

Accepting a loss first needed a flag that told the stores to let an older coordinator in. Skipping a million terms, epochs and job
ids and a billion revisions does the same with no flag: every fence already admits a higher number.

## An epoch that nobody remembers

On separate machines, the coordinator's site was cut off, moved a job twice, and then lost every disk, its agents' too. Nobody was left to
tell of those moves, so the coordinator caught up from a witness and used epoch 2 again. A surviving node would have held a zombie that no lease
or fence could tell from the live gang.

Skipping epochs only after a catch-up misses an old disk that happens to equal the witness. Skipping by term fails too, since two unproven
terms can share a number, and the record of a skip can itself be lost. The Unix time needs no record, so after any restart new epochs count from
it. It repeats one only if the clock is also set back to the very second. The cost is ten-digit epochs.

## Epochs from no clock

"The very second" was wrong. The floor was set once, at the restart, and epochs counted up from it by one. So a clock that is set back by *any*
amount to before that restart gives a floor that is no higher, and the stored floor then wins: the same epoch again. Reproduced 3 times in 3,
with two gangs running side by side, because the agent also leased to any node that named the job and epoch.

| Option | Verdict |
|---|---|
| A random number in every launch, checked by leases | Tells launches apart, but the stores' fences and the files' stamps need an *order* too, so both would be carried everywhere. |
| Raise the floor by a million at each restart, and launch only once a witness has it | Sound, but the files' stamps hold an epoch in 32 bits, and released deployments are already at 1.8 billion. That leaves 2,400 restarts, or eight minutes of a coordinator that fails every 0.2 s. |
| Blocks of 10,000, whose end is enforced (chosen) | The same argument, and 240,000 restarts. A million was only "more than anyone will use"; here a job that reaches the end of its block waits for the next, so the size is not a guess. |

A block is taken a quarter of a lease after the start, or sooner if a job needs it. At once would burn blocks in a crash loop. Only on
demand would leave a coordinator that restarted last week unable to move a job during today's partition.

The wait has a mark of its own (`awaited_revision`). Reusing `promised` was shorter, but agents treat a lost promise as a restore from backup,
and collection waits for every promise.

The price: a coordinator that restarts *during* a partition from every witness renews leases, but places nothing until one answers.

Accepting a loss skips a million epochs, which is only 100 blocks. So the highest epoch that an agent shows as evidence also raises the floor.

As a second line, a lease now lists its nodes. Any other node that names the incarnation is told to stop, and its reports are dropped.
