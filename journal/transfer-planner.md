# One planner for links and stores

Its admission rules have since been [replaced by an order](ordering-planner.md).

## The problem

With real processes, five members that need 152 s lost 55 to 102 s, where the limit is 10. Two thirds to three quarters of it was
standing still for copies. Jobs were stopped 10 to 20 s before a wall limit of 50, so they moved 5 or 6 times. Each copy took 7 to 10 s
where its bytes need 4.5, behind periodic copies and beside other moves.

At full scale the same sharing made cuts miss their notice. The simulator had hidden this by telling the scheduler every bandwidth:
`ensemble` took 32.1 h told and 45.1 h blind, and the last members redid 10 hours.

## The prototype

A patch of switches, for the simulator only and with perfect priorities, came first. Hours on `modest_io`, told, three seeds:

| Switch | Alone (none: 46.8) | All but this (all: 35.4) |
|---|---|---|
| Stores and links serve by urgency | 44.7 | 40.6 |
| A cut outlives a failed copy | 40.3 | 35.3 |
| A job runs on until a link is free, and may leave hours early | 41.0 | 35.8 |
| Find the next slots first, and copy once | 44.2 | 35.9 |
| No pilot larger than its notice can save | 48.1 | 36.0 |
| One copy at a time on an uplink | 47.7 | 36.0 |
| Spare storage time goes to the neediest | 46.7 | 35.9 |
| A laggard may trade while it queues | 46.9 | 35.8 |

On other traces, learning took blind `ensemble` from 45.1 to 32.1, capping a site's jobs took `login_node` from 178 to 90, and later
spare requests took `busy_centre` from 39.8 to 37.7. What failed there: copying only for restarts (46.2 alone), staying at one site
(46.5), staggering wall times by a third (45.2), shorter turns on `login_node` (73 against 65). Its worst fault was a rule that waited
for a link which was believed busy and was idle: over 60 h on some hardware. Hence the check that every simulation now makes.

## What was built differently, and why

- **Rates come from the planner's own timings,** not from counters in the stores. Both were agreed at first. Its own timings include the
  latencies that it must plan with, need no new report, and work alike in the simulator. Their weakness showed at once: see below.
- **Urgency has four plain classes.** The prototype gave a rescue only the rate that it needed, which no real store can be asked for.
- **The planner pauses periodic copies itself.** A store cannot see that another site's copy shares its target's uplink.
- **The simulator's priorities leak:** a tenth of each pipe goes to the last in line.
- **No switch remains,** and no trace's value. The margin before a wall limit was a tenth of a short pilot's life, and is now a fiftieth.

## Faults found on the way

One seed each, so differences under about 0.5 h on `modest_io` and 4 h on `login_node` mean little.

| Seen | Cause | After |
|---|---|---|
| `modest_io` 40.7 h, with 4 h a member in link queues | A copy that was nearly done before a failover was timed as a whole one: 287 GB/s, which stayed for 500 samples. Such copies are no longer timed, and one sample raises a settled estimate by half at most. | |
| Then still 66 jobs queued at Kestrel while its link was half idle | A job left only once the link was free, and its write then queued behind restores. One job is now kept written ahead where storage is slow, local restores yield to copies, and the plan allows for other sites' copies. | 36.3 h |
| One member restored for 1.8 h | Yielding applied to restores over a link too, which starved. Only local ones yield. | |
| `login_node` 75 to 80 h, with a mean member of 55 | A job that left a capped site counted its own slots as room, and took the spare pilot ahead of the queue. | 65 to 69 h |
| A link idle for 40 minutes while a job waited, with bandwidths stated 100 times too low | Its cut was given up on the estimate, although it had no slots anyway. The cut is now dropped only at the launch. | None |
| In the lab, a first round of five copies at once, and margins of 7 s learned from it | 268 MB looked short at the guessed 1 GB/s. A large copy over an untried link is now never short. | One copy a site |
| One member of a draw redid 2.2 h | The same interval between copies everywhere. Work at one site is lost only if a pilot and the storage both are, so the interval now follows the rate of losses. | |

The first model of leaking priorities was itself wrong. It held every copy to 90% of its link whenever the *storage* had a periodic writer.

## What did not help

- The threshold for capping a site (0.05, 0.2 or 0.35 of a member's progress): no difference beyond the noise.
- Trading places on the small ensemble with preemptions: 70.6 s lost without, 67.6 with, 64.6 at a quarter of the lead (40 seeds,
  simulated). The lead was kept, since trades cost link time at full scale. Cutting twice as often gained nothing.
- **Two moves on the small ensemble were not reached, and look out of reach.** Three stays on each of the five best gangs give about
  773 s of running if every successor starts just in time, against 760 needed, and only if members rotate through the sites in one exact
  order. With three moves the floor is 14.5 s, not 10.

- Weighting periodic cuts twice as much by a member's lag: 37.7 and 38.4 h on `modest_io`, against 35.7 and 35.0. Members that are ahead
  then go uncut until one loss makes them last. At 0.4 times: 35.5 and 35.4. Leaving for wall limits sooner or later changed nothing.

## `short_pool`: a guess that nothing corrected

It took 151 h before the planner and 192 h after. The planner was the wrong suspect. Hours, with the trace's own seed:

| Commit | Told the bandwidths | Makespan | Pool slot-hours |
|---|---|---|---|
| `7cae9f2` | Yes | 152.7 | 8,300 |
| `649fcdd`, where the simulator stopped telling them, before the planner | No | 180.0 | 59,400 |
| `319339c`, the planner | No | 191.8 | 68,200 |
| `c2dafb6` | Yes | 150.6 | 3,000 |
| `c2dafb6` with the first fix below | No | 160.0 | 5,000 |

Every member there spans, and only copies from one site are timed. So every link stayed at the first guess of 1 GB/s, against real ones of
2.5 to 10. At that guess the best pair of sites was predicted to slow steps 2.01 times, where it slows them 1.2 times. Three sites spread the
messages over more links and were predicted at 1.60, by their latency. Members kept moving there, and had 96 incarnations against 59.

- **A guessed bandwidth no longer enters the predicted slowdown.** Timing a spanning job's copies was the alternative, and was not built: their
  parts cross several links beside the job's messages, so a sample says little of any one. The guess still limits spanning by choice.
- **A job keeps spanning while a short site is tried again.** After a day the pool is believed whole again, so the job seemed to have a
  choice, "proved too slow", and queued for hours for the slots that it had given up. After the first fix, this one changes nothing on
  seed 1 or the trace's own. A job that really is slowed over twice still met the fault, and is now a test.

Seeds 1 to 5 now take 150.5, 152.3, 160.6, 162.7 and 153.3 h, against 184 to 212. Seed 4 still uses 51,000 pool slot-hours, for a cause
that was not looked for.

## A member that waited beside an idle pilot

One real run with preemptions had a member wait 42 s for slots, and kept no history. A rerun of that seed showed a wait of 28 s:

1. The member left Kestrel for a fresh pilot at Marlin, which was preempted during the copy.
2. Another member took its place at Kestrel, which was then at its node limit.
3. A new pilot started at Marlin within a second, and stood idle for 25 s, until it was released.

A job that has just stopped keeps off riskier sites for four times the cost of a move, if slots are due at its own. They counted as due
because Kestrel's queue is quick, although it had no room. Provisioning saw the idle pilot and asked for no other. This reading comes from the
logs and the code, and a test with the same state fails without the fix. That the wait of 42 s had the same cause is likely, and not proven.
The simulator does not show it: 40 seeds lose a mean of 68.7 s with or without the first version of the fix.

That version asked for room wherever slots counted as due, at pools and behind ripe requests too. `ensemble` then took 32.15, 32.17 and
31.99 h, against 32.13, 32.04 and 31.96. That may be noise, but it was worse three times in three, and a large site that is full soon has
room again. So only a quick batch queue is asked for room. With that, the first two of those seeds and seed 1 of `modest_io` and
`fragmented` give the same figures as before.

Seconds lost by `ensemble.py --preemptions 60 --sleep --stock-steps 150`, one run each. The machine was busy, and busiest for `e28670a`.

| | Seed 5 | Seed 6 | Most that a member waited for slots |
|---|---|---|---|
| `e28670a` | 97.2 | 103.6 | 3.8 |
| `c2dafb6` | 58.9 | 55.8 | 28.1 |
| The first version | 40.8 | Not run | 1.4 |
| The fix as it stands | 51.8 | 63.7 | 2.4 |

A seed fixes the luck of each request, and not which member meets it. So runs differ widely, and these do not show that the fix shortens
the mean. An earlier pair of seed 5 gave about 88 s, against about 80 s for `e28670a`, both corrected by hand for a badly timed
baseline. An earlier run of seed 6 gave 57.1 s.

## The last member

The ensemble ends with its unluckiest member. With preemptions, the simulator's mean member lost about 36 s and its last about 50. Real runs
are too few and too noisy to compare policies, so each idea was tried on 120 to 160 simulated seeds of the lab's trace.

| Idea | Mean seconds lost | Verdict |
|---|---|---|
| A laggard trades places when it is one move behind, instead of four | 50.3 to 46.1 | Kept |
| And a job need stay only a tenth of a pilot's life before it trades, instead of a quarter | 44.2 | Kept |
| Copy every periodic cut at once | 1.4 less | No: 16 GB between sites, where the aim is 7 |
| More cuts | 0.8 less | No: within the noise |
| Ignore the link's cost when choosing a home | 0.5 to 0.9 less | No: within the noise |
| The leader gives its successor pilot to a laggard | 0 to 2 more | No |

A lead of one move everywhere raised the full-scale ensemble's bytes from 712 to 735 TB. So the lead is 3% of the run, and from one to four moves.
Real runs then lost 0.54, 0.53 and 0.49 of what `e28670a` did. That is three pairs, and does not separate this change from the others of the day.

Without preemptions, the last member makes three moves, and stands still for 14.5 s where the link needs 13.5. Two moves each would take an exact
rotation: the pilots offer about 777 s, and the members need 770. The excess comes when two copies cross in opposite directions, probably because each one's
acknowledgements queue behind the other's data. In a ring of three sites, a copy alone took 4.72 s:

| Copies that overlap | Seconds |
|---|---|
| As built | 5.1 to 5.9 |
| With BBR | 5.0 to 5.9 |
| Paced to 0.9 of the link | 5.3 to 5.5 |
| Paced to 0.985 of it | 4.8 to 5.4, but 4.96 alone |
| Five fetches at a time | 5.1 to 5.4 |
| One at a time | 5.6 to 7.9 |

None was kept. Copying the inputs to the second site during their upload did help the start: the call to submit fell from 1.2 to 1.3 s to 0.5 to 1.1.

## Open

- [scheduler-tails.md](scheduler-tails.md) takes up the misses of this entry.
- The simulator's profiles have no computing share, so it never tests the measured slowdown, only the predicted one.

## Spanning

The old estimate took the rank with most exchanges, which is an idle output server, and did not see polling or one-sided waits. It was
4 times too high or 140 times too low. A virtual clock in every message would be exact, but changes the frames of running jobs. Instead
the slowdown is the elapsed time over the computing time of the rank that waits least. Ranks that take turns anyway would look slowed
by that, so the ratio at one site is divided out where it is known, and otherwise it is capped by what the links could have caused.

Comparing that measurement with an estimate was a mistake. Under faults, a spanning job moved 11 times in 42 losses of a daemon, and stood
still for 11 s where it needed a store server that was down. Each outage had raised its measured slowdown, so any untried pair of sites
looked better, until that was measured too.

| Change | Moves |
|---|---|
| Wait `patience_s` before leaving storage that takes no cuts. A wrong guess: with one server of two down, the site stays writable. It is kept for sites with one. | 6 in 19 losses |
| Compare two spans by their estimates alone | 0 in 28 |

## `mixed`

It takes 79.3 h (76.6 to 81.5, five seeds), where `e28670a` took 70.9. The two are not alike: that scheduler was told the bandwidths, and its
simulator charged less. The last members wait 29 h for their first slot, and goodput fell from 0.795 to 0.696. Members also wait 1.9 h
in all for an idle link. [The cause was found later](scheduler-tails.md#mixed-one-job-three-faults).
