# Tails, and an honest yardstick

All figures are simulated. This follows [transfer-planner.md](transfer-planner.md), which left seven targets missed and a regression unexplained.

## Method

The hours lost by cause said little about a makespan, which one member sets. What found nearly every fault below was a one-line history of each
of the last five members: every stay with its site, how it ended, and the work redone. The second tool was a count of the passes over each
storage by kind and urgency.

For the experiments, `scheduler/` and `sim/model/` were compiled with mypyc. That ran 2.3 times as fast with the same results. The profile is
flat, so nothing was gained by hand. The figures in the docs are from the interpreter.

One run of `modest_io` differs from the next by about 0.3 h, `busy_centre` by 0.3 h on the same seed, `login_node` by 2 h, and `ensemble` by
0.1 h. Any change of policy changes which member meets which loss. A difference of means below half of that proves nothing.

## The rivals were weak for two reasons

| No migration, `ensemble` | Hours |
|---|---|
| As it was: one copy; two copies | 38.1; 36.6 |
| Both faults below mended | 33.6; 33.6 |
| One copy, and the quick sites filled first (128, 112 and 60) | 33.55 |

1. **With one copy it never timed a link,** so it planned with the first guess of 1 GB/s for copies that it never made. It left Marlin's pilots
   after 2.4 of their 6 hours. After a burst it took the pool to be overloaded, and members waited there for 7 hours. That is why two copies looked
   faster than one. Its links now count as free.
2. **It held 96% of a site.** Only a full site has a standing queue, so Kestrel's members waited 0.8 h at each wall limit. It now holds a site
   that it nearly fills whole.

Filling the quick sites first costs the rival with two copies 1.1 h on `modest_io`, so that one keeps the proportional split. Chains took 50.6,
46.8, 55.9 and 58.2 h with successors queued 1, 1.5 and 2 typical waits ahead, and always.

So the best rival is far better than the 35.3 h that had been quoted. Its makespan is now the wait for the last slot at Kestrel, which no policy
without migration can shorten.

## `mixed`: one job, three faults

It took 79.3 h against 70.9 at `e28670a`. Without its one member of 17,000 ranks the two were close: 69.9 and 67.8. That member needs 2.5 h, and
held a third of all slots for 27 to 33. The old scheduler had been told its bandwidths. Told none, it had not finished that member after 504 h
on any of five seeds.

| Fault | Cure | Makespan | Held by the wide member |
|---|---|---|---|
| | | 79.3 | |
| A job was cut at most every 8 times the length of a cut. This one lost a pilot every 12 minutes, and a cut takes one. | Twice the length; Young's interval already counts the cost | 76.9 | 27 to 33 h |
| Its own messages left copies a tenth of the link, and that was learned as the link's bandwidth. A slow third site then looked like a gain, and slowed it 9 times. | Such copies cannot lower an estimate | 71.6 to 73.8, as other changes came and went | 13 to 26 h |
| Its second site was chosen by round trip or by room. Once a near site with a slow link had room, "all of Kestrel and some of Marlin" was never considered, and it ran on 160 pool workers. | Also by bandwidth | 71.2 | 11 to 13 h, in 20 to 29 stays |

The waits beside idle links were of jobs behind a spanning job's copy, whose links all stayed booked until its last part had arrived.

Wrong guesses, each built and measured: holding out for sites within 1.2 times the best (72.9 against 71.6, and `fragmented` 100.9 against 98.7);
letting it start on older pilots (73.1); taking lent slots back although it fitted without them (70.9 against 71.3, and `fragmented` 100.9
against 99.4); and ignoring copies that kept up with their write, which let one link's estimate climb to 46 GB/s for a true 10.

## What each change gained

Each row is against the state just before it, or against the same code without it, with 4 to 12 seeds.

| Change | Why | Without | With |
|---|---|---|---|
| A rescue with twice the time that it needs follows the copies | Each took all of Marlin's storage for 23 s and stalled its link, which has 76% of load | `modest_io` 35.66 h; 0.95 h a member in link queues | 34.94; 0.50 |
| Copies avoid overworked storage | A pass at Kestrel is worth 3.8 h of progress, and one at Marlin 0.65 | `login_node` 65.0 | 62.1 |
| No job leaves early while two restore | Restores starved behind departures, began late, and left again | `login_node` 78.9 | 66.2 |
| A copy yields to restores while jobs wait for slots | Slots were the bottleneck, not that job | `login_node` 71.8 | 66.2 |
| A move near its deadline is a rescue | Starved writes missed their wall limit, and lost 7 h each | `login_node` 68.6 | 66.2 |
| A periodic cut must be worth the delay | A tenth of the storage leaks to it | `login_node` 68.5 | 66.2 |
| Later departures while jobs wait | Longer stays need fewer passes | `login_node` 67.6 | 66.2 |
| A site is capped only if measurably overloaded | One early loss had kept 23 gangs idle at Marlin | `login_node` 62.0 | 60.9 |
| Evidence of losses fades with time | It was halved every 100 events, so a burst made the rate look five times as high, and capped the pool for hours | Not measured alone | |
| A cut from before a storage failure is not relied on, and rescues over a link come first | | 20 draws: median 0.75 | 0.55, with the rows above |
| Periodic copies as often as once a round of the storage, not eight | Members at a slow pool had 2 to 3 h uncopied | 20 draws: worst 1.70 | 1.34 |
| Members keep two rounds of lead at risky sites | | 17 draws: mean 0.73 | 0.60 |
| The riskiest site's periodic copies choose first | Marlin's had kept Kestrel's uplink, and left the pool a link of 1.2 GB/s | 20 draws: mean 0.73 | 0.66 |
| Much work at a failed storage is saved urgently | As periodic cuts, these hardly moved in 35 minutes | `modest_io` 35.09; `quota` 32.46 | 34.90; 32.27 |
| Fewer members count as behind where storage is busy, and those may trade beside more others | The worst laggards found Kestrel's link taken by lesser trades | `modest_io`, last ten 34.70 | 34.29 |
| Departures begin earlier where storage is the limit | 45 restores queued at Kestrel's common deadline | `busy_centre` 36.38 | 35.91, but later pairs differed by under 0.1 |
| While no cut counts, a job runs again only on a fresh pilot | A second bet, late in the outage, lost 10 h | `full_weekend` 82.0; worst 87.3 | 81.1; 81.8 |
| An eighth of the run time may stay uncopied at a safe site, not a tenth | | `ensemble` 733 TB | 694 |

The rule for moves near a deadline made `login_node` far worse by itself (81.9 against 74.6). It helps only once restores are protected.

## What did not help

| Tried | Result |
|---|---|
| A laggard trades places while it runs, without waiting for its next move | `modest_io` 35.03 against 35.01; 20 draws, mean 0.71 against 0.62 |
| Ten fewer members at Marlin, and more at the pool | `modest_io` 35.9 against 35.3 |
| Weighting periodic cuts by lag twice as much, or not at all | 36.6 and 35.8, against 35.1 |
| Fewer cuts for a job that will soon move | 35.3 against 35.2 |
| Three trades at once, for over half of the members | 35.6 against 34.9 |
| Shorter turns on `login_node`; longer ones on `busy_centre` | 63.7 against 62.1; no change |
| Under a tight quota, copying every held cut, or keeping more room | `quota` 32.5 to 32.7 against 32.5 |
| Periodic copies ahead of periodic writes; or twice as often at risky sites | 20 draws: no change in the mean, and 80 TB more for the second |
| More caution before giving up a cut while none counts | `full_weekend` 85 to 90: it made the bets later, not fewer |

## The check for idle links, stores and slots

It used to excuse nothing and was asserted in one test. Now it goes by the model's truth, and every simulated test and benchmark asserts it. It found:

- the cap on a site from a wrong estimate, and from a bandwidth stated 100 times too low;
- jobs that waited 10 minutes for their own site beside idle slots. That wait is now bounded by `patience_s`, and not by an estimate. Half a
  `patience_s` cost the last ten members of `modest_io` 0.2 h, since restores then took the links; twice costs nothing that can be measured;
- copies that waited for the best target beside an idle link. They now start beside the others;
- a link booked for a write that was itself starved, or for a second hop that had not begun;
- slots claimed by a job that ran on until a link was free.

One case is excused and not cured. When a cut link sends a copy to its second choice, the scheduler is not told, and keeps the first booked until the
copy counts or is four times overdue.

## What is left, and why

The last change, from 0.32 to 0.35 losses a copy, was made for `ensemble`'s bytes (719 to 683 TB). With 0.32 the same seeds gave `modest_io` 34.79,
`quota` 32.11, `full_weekend` 80.60 and `busy_centre` 35.97; with 0.35 they give 35.04, 32.39, 81.38 and 35.85. No constant was chosen afterwards
to suit those seeds. Seeds 1 to 5 and the first 20 draws were used throughout the experiments, and some of the next 20 a few times.

| Miss | Bottleneck | Other ways that were measured |
|---|---|---|
| `modest_io` 35.04 against 35 (35.03 on ten more seeds), and far from 33.6 | Marlin's storage passes 5,560 cuts in a run. Restarts take 2,670, other sites' copies 570, and periodic cuts the 1,890 that are left. So they come 1.4 h apart, and the last members redo 2 h. Twice the storage gives 33.6, and twice the links 35.1. Without the loss of the pool's storage it is 0.3 h less. | The first five rows under "What did not help" |
| `quota` 32.39 against 32.3 (32.56 on ten more seeds) | While the pool's storage is lost, two sites of 40 TB must hold 69 TB of checkpoints, and repairs take what is left. Cuts are then refused. Without that fault it takes 32.04. | More room kept free, and copying every held cut |
| `login_node` 63.6 against 62 (over 20 seeds the mean is 62.8 and the median 61.7), and far from 48 | Kestrel's 14 members need three passes of its storage for each stay, which is 75% of its time. It is 90 to 95% busy, so the other sites can add only 3 to 4 members' worth. Two of the five seeds end with one member 5 to 8 h behind, after an unsaved loss. Twice the storage gives 48.2, and twice the links 62.7. | Fifteen settings of the cap, the turns and the departures: 61.1 to 63.9, with a standard error of 0.6. Asking for Kestrel's slots for the last members: no change. |
| `full_weekend` 81.4 against 81 (81.0 over 20 seeds) | Each member can keep one run of 12 h from the outage. The mean member ends at 80.0, and the last is the one whose run was cut short. | Three rules for when to run again |
| Half of the best rival's loss | Waiting for the first slots costs the mean member 1.2 h under any policy measured, and outages 0.2. Half of the rival's 3.36 h leaves 0.3 h for everything else. On `modest_io`, the second copy alone costs the rival 1.2 h. | |

With twice the storage, `login_node` lies at the edge of overload. There the check finds 0.9 member-hours a run of laggards that keep off capped
sites, which the model's own sum, without the bursts, does not excuse. That was not mended.

Putting a user's long jobs first from 0.75 of their horizon, and not 0.9, took `mixed` from 71.2 to 69.2 h, and its mean completion from 10.4 to 11.3 h.
`e28670a` had 70.9 and 11.1 when told the bandwidths.
