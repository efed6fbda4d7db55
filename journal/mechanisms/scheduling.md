# The scheduler's rules

The scheduler decides which pilots to hold, where each job runs, and when it is checkpointed and moved. It needs no
tuning. `towline why ID` says what a job waits for and when it should start, and `towline pilots` says why each pilot is
held. A [trace](traces.md) shows what it would do with your sites. See also its [results](../../docs/performance/scheduling.md).

## What you can set

| Where | Setting | Effect |
|---|---|---|
| Job | `--time` | Optional, and never enforced. It lets the members of an ensemble take turns so that they end together, lets a job backfill undisturbed, and avoids wall time and successors that it will not need. |
| Job | `--priority` | Orders the jobs of one user, and of [users who are within their share](#fair-share-and-priority). |
| Deployment | `[shares]` | A weight for each user in fair share. The default is 1. |
| Job | `--checkpoint-every` | Periodic cuts then come at this interval, and each is copied to a second site at once, unless the one before is still under way. The newest then goes next. |
| Job | `--max-uncopied` | The most work that may be saved at one site only, as far as the links allow. |
| Job | `--max-slowdown` | The most that [spanning](#spanning) may slow it. |
| Job | sites, cores and memory per rank | Limit where ranks go. A job that can never fit is refused. It causes no pilots, unless the site's `memory_per_node_bytes` has to be learned from one. After an edit of the deployment, a job passes over sites that have gone. One that has run and no longer fits runs on in its pilots, and then waits with that reason. |
| Site | `max_nodes_per_pilot`, `max_pilots`, `max_queued_pilots` | Never exceeded. A released pilot counts until it has ended. |
| Site | `node_limit` | Exceeded only [for moments](#the-node-limit). |
| Site | `overlap_nodes` | How far [beyond that limit](#the-node-limit) jobs may go while they change pilots. |
| Site | `budget_slot_hours` | A pilot counts from its launch, whether or not it ever joins. Jobs are checkpointed and moved away just before it is spent. One whose cut has not come by then is stopped without it. If an edit sets the budget below what is spent, jobs still get that time to be saved. Near the end, fewer nodes are requested, and none if the rest would not keep any waiting job's nodes for a little over `2 × patience_s`. A site that has lost the coordinator ends its pilots by itself when the budget ends, and their jobs go on from their last checkpoints. With a budget, jobs also [try harder](#moves-by-choice) to leave paid slots. |
| Site | `queue_wait_s`, `preemptions_per_pilot_hour` | First guesses. Both are measured from then on, and what was learned outlives a leader. |
| Site | `exchange_us` | Optional: what its network adds to each exchange between nodes. By default 70 for TCP, and 0 for a faster network that its pilots have found. |
| Site, link | bandwidths, `rtt_ms` | Optional: bandwidths are [learned](#bandwidths). A round trip is taken as 20 ms, until a job has measured what spanning costs it. |
| Timing | `idle_pilot_s` | How long a pilot that nothing needs is kept. |

## Pilots

Pilots belong to the deployment, never to a waiting job.

- A waiting job causes requests at the site that should serve it soonest. If that site is late, another is asked as
  well, and the first request keeps its place. The same holds for each part of a job that must span.
- A running job, or a long one that has yet to start, also causes requests at a safer or unpaid site, if the gain is twice what [a move by choice](#moves-by-choice) requires.
- A batch site is *slow* if its typical wait is longer than `idle_pilot_s`. It is asked for up to four pilots for each gang that is missing.
  The first to start are kept, and the rest are cancelled once none is missing. Set `max_queued_pilots` where a centre objects to that. The
  spare requests are then made later, since requests that are made together may all wait equally long.
- A pilot's successor is requested ahead of its deadline, by a little more than the 95th percentile of the site's queue waits. At a slow
  site that is in full use, extra requests are also kept queued, and replace preempted pilots within seconds.
- A pilot is the size of the usual job. It is larger when the site allows few requests, or, up to 64 nodes, is far short of what is needed. Where pilots are
  often preempted, no pilot holds more jobs than the storage can save within one notice.
- Its wall time is the site's limit, or twice what all jobs' estimates and the wait for a gang's other pilots add up to if that is less, and at least an hour.
  For a day after a pilot has ended unused while more were wanted, it is the limit. Wall times are staggered by up to 5%. If all jobs run in legs, it ends with the last leg that could fit.
- Spare nodes are kept where a gang would otherwise often stand still because it lacks one node: at a pool, and at a slow site while jobs
  wait.
- Idle pilots that are too few for a waiting job are released if that lets in a larger request which has waited its turn.
- An idle pilot whose nodes are too small for the jobs that wait is released after `idle_pilot_s`, and another is requested.
- A queue that refuses or drops requests is asked for one pilot at a time, at intervals that double up to 90 leases.

### The node limit

Spare requests and successors may add up to more than `node_limit`. Where the centre enforces the same limit (in Slurm,
`GrpTRES=node=N`), they wait in its queue and take over as soon as there is room. That is the fastest arrangement, and the
one that traces model.

Otherwise a pilot that starts beyond the limit gets no job, and is released as soon as it has joined. For a day after that,
the site is asked only for what fits under the limit. While it is full, its jobs then sit out a
queue wait at each wall limit, or move elsewhere. A pilot that is being emptied, under notice or at its deadline, may
overlap with its replacement.

| `overlap_nodes` | Where the centre does not enforce the limit |
|---|---|
| Not set | As above. |
| 0 | Nothing is ever requested beyond the limit. |
| More | Successors are queued ahead. One that starts takes over the jobs of the pilot that ends first, if that is due within a typical wait and no more than so many nodes are beyond the limit. Any other is released as soon as it has joined. |

### Lowering a limit

Once the coordinator has restarted with a lower `node_limit`, `max_pilots`, `max_queued_pilots` or `max_nodes_per_pilot`, requests beyond it
are cancelled, and pilots beyond it get no more jobs. Idle pilots go first, and then those of the youngest jobs, which are checkpointed and
queued again. A job that cannot be saved, or that no longer fits anywhere, runs on, and its nodes count against the limit until it ends.

### A site that grants less

A pool may run short, and a centre may have a lower limit than `node_limit`. A site that is asked for more and has not grown for four
times its longest wait so far, or `patience_s` if that is longer, is taken to be full, and `towline why` says so. Jobs then span or go elsewhere, and workers that no job
can use are given back. Paid workers are requested for part of a gang only once the slower sites have granted theirs.

While the site holds all that it has granted, one more node stays requested, and the site is used whole again if that starts. Otherwise
it is tried again after a day, or sooner, at growing intervals, if some job can run nowhere else. A job that spans sites only because that
site is short keeps its slots during the trial.

## Who runs

A job gets all its slots at once or holds none.

### Fair share and priority

Each user with jobs is *due* a part of the running slots, in proportion to their weight. A user who holds less than that, both now and on
average (with a half-life of six hours), is *within their share*. Those users go first, by the priority of their next job and then by
fewest slots for their weight. The others follow by slots for their weight alone. So priority brings a job forward, but wins its
user no more than is due.

```toml
[shares]
tidewater = 3
```

One user's jobs go by priority; then those wider than any site, those that are *overdue*, those that would hold up the end of the
user's work, those that have already run, and the rest, long ones first and otherwise in order of submission. A job is overdue once
it has waited for twice as long as all its user's work was to take, and at least four hours. So later submissions of the same priority
cannot overtake it for ever. Beyond 2,000 waiting jobs, those of one user, priority and size are considered in order of submission.

### Reservations and backfill

Up to three jobs that wait for the same sites hold a reservation, each its user's first for those sites, and three more if they are overdue.
It is for the site that will have room first, by the running jobs' `--time` and the queues' typical waits. `towline why` gives the site and
the time. A job's size is the share of nodes that its cores and memory take up. Of two jobs of one size, the one with smaller ranks is
the smaller, and so is any later job with smaller ranks than an overdue one.

| A smaller job that | May start there |
|---|---|
| Ends before that time, by its `--time` | Yes, and is left alone until its own time is up. |
| Fits in the slots that the reserved job will leave | Yes. |
| Would outstay it, or gave no `--time` | Yes, on loan: it is checkpointed and moved out as soon as the reserved job fits without it. |
| Would have the loan for less than four times the cost of a move | No. |

A job wider than any site displaces smaller ones whatever their `--time`, and older ones the longer it has waited. It does not displace
those of its own user's jobs that will end last, if they have more left to run than it has.

### Making way

A running job is checkpointed and made to wait in four cases. Its history names the reason. It loses no work, unless its cut
would queue for longer, at the link's best rate, than the work takes to redo. While too few sites can store a job's checkpoint, or have room for it, the job neither makes way nor moves by choice.
A job with `--checkpoint files` is never asked to leave. No slots are held for a move whose cut is overdue by `patience_s` and the
time of five moves.

| Case | Rule |
|---|---|
| Reservation | It had its slots on loan. |
| Priority | A job of higher priority waits. That job is the same user's, or its user is within their share and the running job's user still holds their due part without it. |
| Fair share | Even without this job, its user holds twice as many slots, for their weight, as a waiting user would hold after starting a job. No job makes way for one under a quarter of its size. |
| Turns | A job of the same user that has more left to run is waiting, and may otherwise end last. |

A job gives up its turn only after running for 7.5 times the cost of a move, only to one that is behind it by 15 times that cost, and
only if the two could run side by side. Where pilots are often lost, it must also be ahead by the work that losing a pilot could undo. Where
a user's jobs have different `--time` estimates, each is taken as an upper bound, up to three times the true run time.

### Moves by choice

Finishing early matters more than saving slots or money. A job that may be the last of its user's to end gives up 0.1% of its time at most
to leave paid slots, to empty a pilot that is mostly idle, or to take a successor early. That is 1% if one of its sites has a budget. A job
gives up 10% if it has no `--time`, or if its user's other work will take three times as long.

- A move to better slots must win back three times its cost. Slots are better if their pilots are lost less often or have more time left, if
  they are all at one site, or if they are unpaid. Only one job at a time leaves a site in such a move.
- Slots count at half their value where the site's storage cannot take cuts. A running job first waits `patience_s` for that storage, so a
  store server's restart moves nothing.
- A member that is behind most of its ensemble, and has to move anyway, trades places with one that is ahead and on safer pilots.
  The busier the storage, the fewer members count as behind: from four in ten down to one.
  The other member must be ahead by 3% of the run time. That threshold is at least the cost of one move, and at most that of four.
- A job that has run past its `--time` is expected to run on for as long as it has already overrun.

## Where

- A gang takes few pilots, with deadlines close together. Small jobs share nodes. Where the fast network does not reach from one pilot to
  another, a gang takes a single pilot if any has room.
- A site's slower network counts against it, by the job's measured exchanges a second. A job moves to a faster one if that pays for the move.
- A job keeps off a site where lost pilots would keep it standing still for half as long as it runs, if a site twice as good can hold it.
- A job's CPU baseline is what all its known sites have when it first starts, or [that of its earlier runs](images.md#processors). It is never placed on a node that lacks part of it.
- Ranks go to sites and nodes in consecutive blocks, unless the measured traffic shows a better grouping. A coupled model that must span is
  split between its components once its traffic has shown them, if each fits a site and all its ranks are of one size.
- A job that has to move prefers its own site while slots are expected there soon, and otherwise a site that holds its checkpoint. Slots are
  expected from a quick batch queue only if other jobs have left room under the site's node limit. Once its checkpoint counts, the job
  passes over idle slots elsewhere for twice `patience_s` at most.
- A job at a silent site is paused for `patience_s`, or for as long as its uncopied work would take to do again if that is longer. [Recent outages](sick-nodes.md#a-site-that-keeps-going-out-of-reach) count towards that.
  Then it restarts elsewhere, if there is room and its checkpoint has been within reach for `patience_s`. With no room, it joins the queue as soon as a
  younger job waits there, provided that the other sites could hold it. A job that spans sites joins the queue in any case.
- A job whose pilot falls silent is restarted after a lease, or after as long as its unsaved work if that is longer, and after `patience_s` at the latest.
  A job whose output waits on its nodes always gets `patience_s`. If its sites have no room beside that pilot, the queue's wait and the time of four moves are added to the unsaved work.

### Spanning

A job spans sites if no site can hold it. It also does if no site has room, its profile predicts steps at most 1.6 times as long, and
messages would take no more than 60% of any link. A job with no profile of its own is tried, and is checkpointed and gives the slots up if it proves much slower.
Its sites are chosen by round trip, room and bandwidth. It moves to one site when it can, and to other sites if their round trips and links promise a gain.
The prediction counts a link's bandwidth only if that is stated, or some link has been measured.

While a job spans, its slowdown is measured: the time that has passed, over the time that its busiest rank has computed. Polling and
one-sided calls count as waiting, and a rank that mostly waits, such as an output server, is ignored. The same ratio at one site is
divided out, if the job has run there. `towline status` shows the slowdown, and goodput counts it.

The cost is the one-way delay, times the crossings that a step waits for. Small cases of MOM6, FESOM2, SCHISM and ROMS make 36 to 325 crossings
a step, and ran 8 to 470 times slower over a 20 ms round trip (4 ranks, one pair of runs each, at commit `e28670a`).

`--max-slowdown 2` keeps a job from spanning at a higher cost, even if it then waits for ever, which its reason says. `--max-slowdown 1`
never spans.

## Cuts and copies

A *cut* is written to the storage of the job's own site. It *counts* once it has been copied to a second site. One planner gives
every transfer an urgency, a deadline and a worth, and the stores serve them in that order. It holds back none that a job waits for.

| Urgency | Transfers |
|---|---|
| 1 | A first or last cut under notice, or near a wall limit, by its deadline. A cut under way is raised to this when either comes. If not all jobs can be saved, those with most work to lose go first. |
| 2 | The copy that a stopped job waits for, and a restore over a link. A copy is due when its wait would begin to delay its user's last job, and at once when it has begun. Also the cut of a job that makes way, and a cut to another site after the storage has failed. |
| 3 | The cut of any other move, the copy of a first cut, and a restore from the site's own storage. |
| 4 | Periodic cuts and copies. A move replaces its job's periodic cut. The next periodic cut is taken when those before it are being served, and the next copy when a link is free, so that neither grows stale in a queue. |

| What | When |
|---|---|
| Periodic cut | At Young's interval for the measured pause and the measured rate of unwarned losses, and more often for members that are behind. At least hourly, unless a cut takes over half of that. Where the storage cannot keep up, the job with most unsaved work goes next, weighted by how far it is behind. While jobs stand still for the storage, a cut must also be worth the delay to them. |
| Periodic copy | After an eighth of the job's `--time`, or an hour without one, and sooner where pilots are often lost: about three times between losses. The interval is at least 20 times as long as the copy takes, and at least the time that the site's storage needs to write all its jobs. It is at most 6 hours. A cut that crosses in under a second is always copied. `--max-uncopied` sets the interval instead. Where the links cannot keep up, the job with most uncopied work goes next. |
| Cuts that measure | After `patience_s`, or a third of that at a site with eight jobs or more. Up to 16 go at once, until the storage has been seen full. |
| Copy for a restart | At once, to the job's next site, or else over the link on which it would end first. It avoids storage that spends over 75% of its time on restarts and copies. One that waits moves to a link that falls idle, or to where its job has found slots. One that has begun moves to a link that is twice as fast, if it ends 1.5 times sooner there. |
| Before a wall limit | A job must leave when the time left is twice what its write takes, plus a hundredth of the pilot's life (5 s at least unless pilots live for under 250 s, and twice `patience_s` at most). It must leave earlier if the writes of the jobs after it need more than 0.6 of the storage. It may leave earlier still, as a link falls free, if the site's copies would otherwise pile up and it has somewhere to go. Free slots go first to the jobs that must leave sooner. |
| Under notice | A job is cut once it has slots, or a request of its own can be counted on. Otherwise it takes a first cut, and runs on until twice its write (5 s at least) and 5 s are left, or the site's other writes need the time. A job whose write has not been timed, nor a sibling's, is parked at once. So is one whose first cut would have had to begin already, in the order of the site's writes. |
| First cut before a wall limit | 30 s before the last cut, or 2.5 times its write, or its place in the order of copies up to 120 s, whichever is most. It has its own place in the order of writes, as has that of a job which should end in time. A job whose write takes over 60 s takes none, unless it should end in time. [Why](../cut-first-and-keep-the-ranks.md). |
| Stop | When the last cut counts, or one write (2 s at least) before the pilot's end. Sooner if no cut can count, if the job would restart without that cut anyway, or if a ready job waits for its slots and the cut builds on no uncounted one. |
| After a last cut | A job with nowhere to go runs on if, by the newest estimates, it can do so for two more writes' time. |
| When a copy fails | The cut is kept and copied again, while the job runs on. One that has lost its pilot waits for the copy until that has been [stuck](../../docs/promises.md#when-storage-fails) for as long as its work took, and at least `lease_s`. After a quarter of a lease the copy is off the links' books, and the job claims nothing. |
| While a site's agent is away | Its cuts are still copied, if all its store servers answer. Other sites' copies go there only for want of another site. |
| When a site's storage fails | Its jobs are cut straight to other sites, those with most to lose first. |
| Near a quota | Copies prefer sites with room, and come sooner, since each lets an older checkpoint go. Periodic cuts leave what the site's jobs need for a move, up to 5%, but are put off for an hour at most, and never beyond `--max-uncopied`. |
| While too few sites can store | Each job keeps its best cut. It runs again only on a fresh pilot that promises a longer run, and paid slots are not used for shorter ones. |

So a lost pilot costs the work since the last cut and the wait for its copy, but a lost *site* costs the work since the last copy. For a
30-hour member these are about five minutes and one to five hours.

### Heavy jobs

A job whose move takes longer than `idle_pilot_s` is planned to move as seldom as it can.

- Where the link is the limit, it leaves a pilot only as early as the site's deadlines require.
- It passes over a pilot that has used a seventh of its life, if plenty of requests have waited their turn.
- It holds no slots while another copy is ahead of its own in the queue for an uplink.
- With over 12 hours of uncopied work, it leaves in time for two copies.
- It makes no move by choice from a site whose jobs stand still for the uplink for over 8% of their time.
- It takes a turn after a tenth of the usual time, from a job of its user with a shorter `--time`.
- At a move that it makes anyway, a member that is ahead takes the riskier site, and leaves its place to one that is behind. A script of legs also does so at any boundary.

### Scripts of legs

Between two steps of a [batch script](../../docs/batch-scripts.md), a cut holds only the script and its changed files. Nothing has to be set. The scheduler expects a job's
next leg to take as long as the longest of its last 24, and plans for a job that outlasts that, or whose ranks hold under 64 MB, as for any other.

| When | What happens |
|---|---|
| The next leg would not end before the wall limit | The job moves at this boundary. If no slots are to be had, it runs on where that is worth an image. |
| A periodic cut is due | It is taken at the nearest boundary, and copied. Inside a leg, an image is taken only if the expected loss outweighs it, or for `--checkpoint-every` or `--max-uncopied`. |
| A pilot is given notice | The job moves at the next boundary if that comes in time. Otherwise it gets an image, unless repeating the leg so far is quicker. |
| Better slots are free, or another member needs a turn | The job moves at its next boundary. For priority, fair share or a drain it waits only if that is quicker than an image. |

### Bandwidths

None has to be stated. An estimate follows the rates that the stores report for the transfers under way, within about a quarter of one transfer's
time. Any rate can raise it. A rate lowers it only if nothing else can have held the transfers back: another waits for its turn, or one alone used
to fill it. What is not tested again drifts back to its best. The next leader gets the estimates, and the sizes and write times of the users' jobs.
Estimates decide only how early a job begins to leave, and which link a copy takes.

Slots are left idle in one case: where the measured storage or uplink could not serve the restarts of a full site. The site then takes
more members only while each raises the site's total progress by about a third of one member's, and those that are furthest behind wait for
better sites.

`towline sites` and `towline why` say when storage, an uplink or a quota holds jobs back, and what would help:

```
At marlin, its jobs stand still for 9% of their time while checkpoints leave it at 1.2 GB/s; a faster link or longer wall limits would help.
```

## The code

`towline.scheduler` is a pure function of events and time, and no promise rests on it. `events.py` and `instructions.py`
are its whole interface. `core.py` runs the passes: `placement` and `moves`, the planner in `transfers/`, `launching`, and `provisioning`.
