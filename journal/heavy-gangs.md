# Heavy gangs

All figures are simulated. A member of `heavy` is 3.84 TB, and 50 of them fill 53 places.

## The simulator

It now has legs and delivery, for the rivals and the limit too. Two things in it were untrue.

- It held a member's slots while its output was copied, where the coordinator frees them once one site has it. It also copied the output beside the write, which the lead does not.
- If a pilot ended during that write, the redone work was booked against an older stay, and came out negative.

A delivery is charged as a read and a write by a store host. A restore reads only the state, and no output.

**Store hosts.** A trace's `store_hosts` cap all of a site's storage, at 1.25 GB/s each. Real nodes that can see the storage write and read it themselves, and
`nodes_bypass_store_hosts` models that. It was off while real nodes got up to a quarter of a restore through a server, as in the first table below. That share is now under 0.5%, so it is the default.
Hosts are still charged for both ends of every copy, although waiting nodes really fetch 0.6 to 0.99 of one themselves. Their restore is spared 0.8 of it.
At `8a3de96`, on seeds 11 to 15, `heavy` takes 146.4 h with the bypass, the same with it at batch sites alone, and 187.7 h (171.7 to 194.7) without. Until then the benchmark's `table` ignored `--through-store-hosts`.

**Time.** A run took 95 s of CPU, with a flat profile. Looking at most every 150 s where all moves are slow gave 54 s. Keeping off the pool, whose 7,000 workers each cost a
pass, and hearing less often from roomy stores gave 25 to 45 s, depending on the machine's load.

## The roofline

A move is three passes over its own site's storage, one over another's, and one over a link. With the hosts' cap, 50 running members need about 27 GB/s of the centres' 26, and
a tenth of that leaks to periodic cuts. So about 43 can run, and 148 h would take every store and link being always busy. Marlin's link can serve 10 of its 13 places, with or
without the cap.

## What each change gained

Hours, on tuning seeds 1 and 2. Each row adds to those above it. One run differs from the next by 5 to 10 h, so the mean member says more than the makespan, and there was not the
CPU time to measure each rule alone.

| Change | `heavy`: makespan; mean member | With the hosts bypassed |
|---|---|---|
| None, seed 1 | 208; 201 | |
| The slower tick | 220; 211 on seed 1 | 179; 162 on seed 1 |
| Keep off futile sites, leave only as early as the deadlines require, one gang a pilot, and ask a better site for slots | 200; 194 | 171; 159 |
| No moves by choice from a congested site, fresh pilots, first pilots of at most 64 nodes, and copies aimed at a site with an earlier checkpoint | 195; 183 on seed 2 | 164; 151 |
| Leaders take the risky site, and 3% is allowed over the estimate | 201 on seed 2 | 154; 149 on seed 2 |
| A second copy on an uplink is tried every 2 copies, not 20 | 3 h less; 3 h less | |

Whether the slower tick itself costs time on `heavy` is open. On `login_node` it does not (65.2 h, against 66.7 with the old one).

| Tried | Result |
|---|---|
| No trades at all | Hosts bypassed: 164 against 171. The rule for congested sites came from this. |
| Leaving late also where storage is the limit | `login_node` 65.2 against 60.2, and `heavy` no different. Kept only where the link is the limit. |
| Leaving earlier, so that the last write can follow the copies | 201 against 201. The time went from the link's queue to restores. |
| Fewer periodic cuts while copies queue | 205 against 195, with the same mean: the last member redid 27 h. |

Wall times were not spread over a pilot's life. With one gang a pilot, the first round of early departures spreads the deadlines, and they stay so.

## Faults found on the way

- A laggard's trade could "succeed" on free slots, so its claim was dropped and made again at every pass, for hours.
- A copy that yields to restores could starve. One member stood still for 59 h in a copy, which fits that cause. It is now made urgent when it is overdue.
- A copy to a site that had held an older checkpoint was timed as a whole one, so links of 3 GB/s were believed to carry 8.
- One job with terabytes of undelivered output stood for all at its site, which was then capped beside idle slots.

## Once the hosts were off the data path

`heavy` then took 163 h. The mean member took 153: 12.0 h in links' queues, 8.9 in copies, 6.4 waiting for slots, 2.4 in slower steps and 3.4 in the rest.

The links' roofline: with even deadlines, the moves of a full Kestrel and a full Petrel take 55% of each one's uplink, and the ten members that are left take about all of Marlin's. So 47 of the 50 could run, and the mean member could end
at about 140 h. Two accounts found what kept it from that. One was each idle slot by what it waited for, and the other the history of the last members.

Hours on tuning seeds. Each row adds to those above it. Seeds differ by 10 h, so compare only rows with the same ones. Changes that share a row were not measured apart.

| Change | Seeds | Makespan | Mean member |
|---|---|---|---|
| None | 1 to 3 | 163.1 | 153.2 |
| Storage that is under 30% busy does not count against a target. Copies had shunned Kestrel for Petrel's half-speed link. A restart's copy starts with 0.3 of its link, not 0.5. A job far back in a link's queue claims no slots, which alone gave nothing that two seeds could show. A new leader no longer takes a blocked request's age for the queue's wait | 1 to 3 | 162.7 | 147.8 |
| No move to a successor unless the link is free. A request counts as ripe by the last one's age: one early wait of 21 h had stood for ever | 2 to 5 | 154.1 | 144.7 |
| With much uncopied work a job stops only once its cut counts. Wall times are not staggered | 1 to 6 | 154.5 | 145.7 |
| A pilot must have 85% of its life left, not 65% | 1 to 6 | 151.1 | 144.7 |
| A trade that displaces nobody is no trade. It had sent laggards to Marlin's free slots. Another site must halve the loss | 1 to 6 | 152.7 | 143.4 |
| A last write over a link is a rescue, and a job with much uncopied work gives no turn | 1 to 6 | 150.1 | 143.6 |

The mean was easy, and the makespan was not. It is set by whoever is leaving Petrel when its storage is lost, with 18 to 22 h of work that has not been copied. Petrel's link has only a quarter of its time for periodic copies, and few of those finish.

| Against that | Result |
|---|---|
| Keep the ranks until the cut counts. They run on, since that needs no new order, and that work is done again | Kept. It costs the mean member about 1 h. |
| Leave in time for three copies, not two | 153.7 against 150.1: shorter stays load the link further. |
| Put off new cuts so that a paused copy can finish, and copy jobs in the middle of their stay ([patch](alternatives/resume-paused-copies.patch)) | 154.7 against 152.7, together with the row above. |

Deadlines need no plan of their own. Jobs leave as the link falls free, so the first round spreads them over the pilots' life.

## `cycles`

It ends with a hindcast of 75 h that is submitted after five. With slower steps, six moves and its output, that takes 83 h if it never waits.

| Change | Seeds | Makespan |
|---|---|---|
| None | 1 to 3 | 91.7 |
| The hosts bypassed, and the first five rows above | 1 to 3 | 88.6 |
| A long job asks for the safer site before its first start, and aged idle pilots there are given up | 1 to 6 | 87.2 |
| A dear job gets a turn from one that is three moves ahead, not fifteen, also on a pilot that is not fresh | 1 to 6 | 87.2 |
| One and a half moves | 1 to 6 | 86.3 |
| Not kept: it changes pilots ahead of other users' jobs. Its reservation already wins the slots back | 1 to 6 | 86.2 |

### Where the last hindcast's time goes

On seeds 1 to 10 the trace takes 86.6 h, and a hindcast ends last on each. So this is the account of that hindcast, and not of the six-hourly cycles.

| Cause | Mean hours |
|---|---|
| Copies, which promise 4 requires | 1.8 |
| The wait for its first slots | 1.7 |
| Slower steps | 1.5 |
| Later waits for slots; cuts; restores; output | 0.3 each |
| Redone work, and links' queues | 0.3 together |

The first wait is the largest part that is the policy's own. On seeds 5 and 6 it was the same 2.3 h for five of the six last hindcasts. `make_room` lets a job wait for two moves before it takes
a turn from a shorter one, in case pilots are on their way, and before the first copy a move's time is only a guess. The wrong guess was that removing this wait would gain most of its 1.7 h.

Each row adds to the one above it. The errors are standard errors of the differences, seed by seed.

| Tried on seeds 1 to 10, and not kept | Makespan | Range | Gain | First wait; later waits | Goodput | Mean completion |
|---|---|---|---|---|---|---|
| None | 86.6 | 83.8 to 89.6 | | 1.7; 0.3 | 0.880 | 1.13 |
| A dear job that will end last takes its first turn at once | 86.1 | 84.3 to 87.7 | 0.5 ± 0.4 | 0.1; 1.0 | 0.877 | 1.09 |
| It does so whenever it lacks only slots | 85.9 | 85.0 to 88.8 | 0.6 ± 0.5 | 0.3; 1.1 | 0.873 | 1.10 |
| Jobs of one width whose estimates are within 25% are compared by those estimates ([patch](alternatives/turns-without-waiting.patch)) | 85.7 | 84.5 to 88.2 | 0.8 ± 0.5 | 0.5; 1.4 | 0.877 | 1.10 |

The first wait goes, but about half of it or more comes back later. Until Kestrel's pilots start, nine hindcasts share five places, and four of them would end within an hour of each other.
With the first rule, the last hindcast of three seeds was one that had given its turn to another of those four. No gain is twice its error and none reaches 85 h, so these were not run on other traces or on seeds 11 to 15.
The last row is worth trying on forty seeds.

## What is left

The mean member of `heavy` loses 7 h to copies, which promise 4 requires, and 5 in their queues, mostly at Marlin. A crash at Petrel while its storage is down still costs up to 20 h, in about one tuning run of four.

In `cycles`, Marlin holds five of the nine hindcasts, and Kestrel's first pilots take 5 to 12 h. The four that come last wait 1 to 4 h, and then make more moves at Marlin.

`modest_io` and `login_node` are bound by their storage: see [keepers.md](keepers.md). On `login_node`, sending a copy away from overworked storage even when the job has slots at home gave 58.3 h against 59.8. More members at the
capped sites gave 59.9 to 63.7, and later departures changed nothing.

The simulator's profile is flat. Recounting roomy stores less often, and not retrying blocked periodic copies, took about a fifth off `heavy`. `mixed` still takes 11 minutes.

`fragmented` seemed to have lost a little: 101.0 h against 99.3 before these changes on seeds 11 to 15, a difference of 1.7 with a standard error of 1.0.
Seeds 1 to 10 do not bear that out: 99.6 h (96.8 to 103.7) against 99.5 (95.4 to 105.5) at `eda2cb8`, a difference of 0.05 with a standard error of 1.3. A loss of an hour or two would still hide in that.
