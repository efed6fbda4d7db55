# One line of transfers for each site

**Problem.** A store knew only classes of urgency, and the planner made up for that by admitting few transfers. At full size that rationing let 364 announced kills find a job
unsaved, with the hosts 62% idle. Without it, cuts that race one kill share the storage and all end late: on a file system with room for two of six, none was saved.
So the stores must keep an order, serve as many at once as raise the rate, and never idle. That must hold with 15 servers, 880 nodes and 80 transfers, and without the coordinator.

All figures are from real processes on one machine whose load was 50 to 150 on 32 cores, one run each, unless they are called simulated. The simulated ones are from the
hardware model in `tests/store/test_line.py`.

## Who decides

| Option | Outcome |
|---|---|
| The planner admits by a learned bandwidth | The design before. It learns only from what it admits. |
| One server admits whole transfers for the site | An earlier build of this design, whose code was not kept. It saved all 16 of the storm, at 1.5 to 1.7 times the cards' limit, and cut the kills at full size to 3. But after the leader and a host had died, all copies on a link stood for minutes with the hosts idle. The cause was not found. A gate can hold everybody back for a transfer that moves nothing. |
| **One order for the site, and each server serves its own waiting requests by it** | Chosen for writes through servers and for copies. A transfer with no request waiting holds nothing, so that failure cannot happen. |
| **A gate, by whole transfers** | Only for a shared file system, where no request passes a server. |

The order needs each transfer's bytes at all servers. Busy servers send their counts to the first live one four times a second, and get the sums back. The counts are totals,
so nothing has to be handed over when that server dies. The leader sends that server all places about once a second, and the answer is the progress for the planner.
That is one request a site, and a new leader needs no step of its own.

## The order

Earliest deadline first is right only while all fit. So rescues are taken by worth for each byte left, and one is kept if it is on time and those that it passes stay so
at a rate a sixth lower. With that, the three old members of six that get notice a second apart are the ones saved: 34 s of work were given up, which is the least. Before, it was 80 to 193 s,
and the earlier build gave up 3.2 times the least.

Wrong guesses:

- **Deadlines milliseconds apart were taken at their word.** Each new estimate of the rate then changed which cuts were kept, and with it the head of the line. Nothing finished.
  Deadlines within 15% of the time left are now one, and worth decides.
- **Periodic copies went by worth too.** A copy's worth is fixed when it is ordered, so one with 7 s of work waited for 90 s behind newer ones with 28 s. They now go by age.
  With the planner's one copy for each job, a member redoes 31 s when its site is lost, where it was 73 and 21 is the least.
- **The copy beside a rescue's write was as urgent as the write.** It would have overtaken the copies of cuts that were already stored. It now ranks behind them.

Transfers of up to 8 MB pass all others. A submission of 1 MB took 1.4 s beside an image's copy and 1.7 s without one. It was 31 s.

## How many at once

The old window kept as many requests under way as take 0.15 s, and at least two. When the writers are the slow end, that leaves a server idle: two requests of a node with a
tenth of its card use a tenth of it. `Width` therefore tries twice as many, or a third fewer, and keeps what the rate justifies. Each request gives a sample: the bytes that all
requests finished while it lasted. That is exact whether they share the card or queue for it. The number under way divided by one request's time was used first, and oscillated.

Simulated, as the last and the mean end over the servers' least time. The tail is in it, since one writer cannot use all servers:

| Trials | 4 servers, writers at a fifth of a card | 1 server, writers at a tenth | 1 server, fast writers |
|---|---|---|---|
| One round in six, three samples, a gain of 20% needed | 1.26; 0.79 | 1.62; 1.12 | 1.00; 0.60 |
| Two rounds in five, four samples, 12% | 1.22; 0.81 | 1.19; 0.74 | 1.00; 0.61 |

The second was kept, with 15%. A first trial that fails by noise is what costs most, so trials are frequent. At least three places in place of two also helped slow writers
(1.13 against 1.29), but then two cuts always shared one server, and the last of three old members missed its kill.

The order holds only if the first transfer has a request waiting whenever a place comes free. So a node keeps three requests open at each server of a site with up to three.

## The storm of 16 members on 8 hosts

All are saved, where 10 were killed. The last ran again after 37 s, and the cards need 13.4 s for the members' state. The cards' counters showed why.

| Change | The last ran again after |
|---|---|
| The line, and a planner that only orders | 36.5, 37.2 s. The link idled for 12 s, since only one cut was copied while it was written. |
| Every rescue is copied while it is written | 25, 28, 40 s |
| And a repeat of a late request waits for all others at its server | 24, 25, 25 s |

The wrong guess was that those repeats explain why the site wrote 1.3 times the state. Demoting them left that figure as it was. It is 18 MB of libraries in each member's first cut, which all 16
look for at the same moment and none finds. For the bytes that were really written, the cards need 17 s.

## A storm through slow servers

A model checking the promises found that six cuts of 81 MB through three servers of 6 MB/s saved one or two, where four fit, and two through one server of 18 MB/s. The simulated hardware had missed it,
since its servers began with no history.

- Quick uploads had taught the window that a request is overdue after 1 s. All four first places then were, more were given out, and the first cut went last as stalled.
  A request is now overdue only if others have passed it, or after 4 s. With that, and three requests a server on a site of up to three, the servers' logs showed the order holding, and two were saved. Without it, none was.
- In that run a third cut stood nearly done for 6 s with no request ending. It was probably a stalled stream whose repeat waited for all others. A repeat now does so only while its cut has a request in some line.

**This storm is still not served well.** The release before saved four of eight through one server. These are the members saved of six, where four fit, at a load of 50 to 95:

| Build | One server | Three servers |
|---|---|---|
| Before these changes | 2 | 1, 2, 1 |
| With them, which is the present build | 3 | 2, 2 |
| And a rescue's requests to a lone server as small as elsewhere, so that a dearer cut can overtake sooner | 0, 0 | |
| That, and a gain of 40% needed to serve more at once | 0 | 0 |
| That, and in its place copies held back while a rescue is late | 0 | 1 |
| That, and in its place no copy beside the write | 0 | |

All of the last four were wrong guesses, and none was kept. The first run with three servers had a shorter calm, and lacked the change to repeats.
With small requests, two places carried 5 MB/s of the 18, and each doubling did raise the rate, until 16 places served all six cuts together. The likely reason is that a request
keeps its place until its commit, which took long on this busy disk, so the card stood idle. That guess was wrong too: [intake.md](intake.md) has the causes, and what replaced this window.

## A shared file system

The gate counts nodes, so that a job with one straggler left does not keep the next out. It begins each burst with the first transfer alone. Each fault below saved nobody, or one too few:

| Seen in the server's log | Remedy |
|---|---|
| A node that was first for 30 ms left 16 to 32 MB in the file system's queue, which is 2 to 3 s of it. | A node begins with one write, and may have one more for each that ended within 0.5 s. A newcomer waits 50 ms for its rivals. |
| The head waited behind those writes, was taken for hung, and so let a third and a fourth in. | A node is hung only if nobody writes, or the others have each written four times since. |
| Six chunks gave 11 MB/s against 9, and the line went from two nodes to four. | The gain must exceed the error of counting whole chunks. |
| With the site cut off, nodes began to save 5 s into a notice of 18, when their lease ran out. | After a warning they begin once renewals are missing. |

| Six members get notice | Saved before | Now | Possible |
|---|---|---|---|
| The file system has 45% of its rate | 0 | 1 or 2 | 2 |
| The site is cut off | 0 | 3 | 4 by the case's count. Cuts weighed 81 MB, not 70, so 3. |

What stands between 1 and 2 is the trial itself, which lends the second in line 12 MB, and 4 MB for whoever came first. Both are seconds only at the lab's 9 MB/s.

The trickle of one write a second for each waiting node is gone. With 800 nodes waiting it would be 3 GB/s.
