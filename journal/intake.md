# A server reads bodies in the order of the line

**Problem.** Six cuts of 64 to 81 MB got 18 s of notice at a site whose servers take 18 MB/s in all. Four fit, and none to three were saved
([one-line-of-transfers.md](one-line-of-transfers.md)). A log of each request's start and end, and the kernel's figures for each stream, showed four causes.

| Seen | Cause |
|---|---|
| Single requests of the first in line took 12 to 17 s, and a quarter of all bytes were sent again. | BBR overran the 256 KB queue before a slow card, and some streams backed off again and again. With Reno, 3% were sent again. |
| A cut of 68 MB counted as 35, and a server of 18 MB/s measured 5 to 10. | Only the first message of a request was counted, and a request has up to eight. The planner was told those figures too. |
| Cuts far back in the line, and replaced periodic ones, got 90 MB of the 320. | A place could not be taken back, and went to them whenever the first had no request waiting. |
| Two places became 8 or 16, and all cuts shared the card. | A round had four samples, and noise passed for a gain. |

**Wrong guess.** The idea on record was that places idle during commits. Commits took 10 to 30 ms of a request's 700. It does matter where they are slow, and the design covers that.

## The design

A write has two places in turn, each given in the line's order. `Intake` reads bodies, in pieces of 20 ms, and pauses one for a request that is ahead of it. `Window` is as before, and now covers only the disk.
At most two bodies that are ahead of a request wait for the disk before that request is read, so the order also holds where the disk is the limit. A node keeps two requests at each server, and leaves BBR for its own site's servers.

The table is simulated, with the real streams, lines and windows (`tests/store/hardware.py`). It gives the cuts saved, as means of three or four seeds.

| Servers; MB/s in all; cuts | Fit | Before | One window that pauses | Intake and window | As built: two places at least, two requests a server |
|---|---|---|---|---|---|
| 1; 18; 6 | 4.5 | 3.0 | 3.3 | 4.0 | 4.0 |
| 3; 18; 6 | 4.5 | 3.0 | 2.5 | 4.0 | 4.0 |
| 6; 18; 6 | 4.5 | 0 | 0 | 2.0 | 3.0 |
| 15; 150; 24 | 13.5 | 7.7 | 7.5 | 7.5 | 9.3 |
| 3; 18; 6, and one server at a fifth | 3.3 | 2.0 | 1.5 | 2.0 | 2.0 |
| 3; 24; 6, and one is killed | 4.6 | 3.0 | 3.0 | 4.0 | 3.7 |
| 3; 18; 6, and commits of 0.4 s | 4.5 | 3.0 | 2.0 | 4.0 | 3.7 |
| 1; 100; 30, and nodes of 10 MB/s | 18 | 2.0 | 2.0 | 9.5 | 9.3 |
| 8; 80; 24, and nodes of 10 MB/s | 20 | **13.3** | 13.3 | 11.8 | **11.3** |

The last row is the price. Where a node is no faster than one server, its second request adds nothing, so twice the places are needed, and finding them takes 2 s longer.
The code of the one window that pauses is `alternatives/one-window-with-pauses.patch`.

Real processes did not follow the simulation until the rate was measured rightly. These are members saved of six, with three servers, at a load of 70 to 150, one run for each figure:

| Build | Saved | What its log showed |
|---|---|---|
| `deaa6be6`; `1f2d0dd5` | 3; 3, 1 | |
| One place at least | 3 | The buffers of newly admitted streams, read at once, made each trial of more a success. |
| Buffers that shrink with the rate | 2 | A copy fills the server's outgoing queue, so acknowledgements take 45 ms, and small windows starve. |
| Two places at least, and a trial must beat the best of three rounds | 0 | A stream that recovers from a loss brings its whole buffer at once. |
| A margin for that, and the median of three rounds | 4 or more twice, 1 | At a storm's start 36 requests fill their buffers, which nothing counted. The first round looked slow, and 4 places became 32. |
| **The rate is the kernel's count, over waiting requests too** | 4 or more, four times | Rounds mostly read 5.5 to 6.3 of a card's 6 MB/s, and four cuts were written whole in each run. |

"Or more" counts members that a recent periodic cut had saved. On an idle machine, in turn with `1f2d0dd5` and six runs of each:

| Servers | `1f2d0dd5` | Now |
|---|---|---|
| 3 | 0, 0, 0, 0, 1, 3 | 3 each time |
| 6 | 0 each time | 1, 2, 3; and 2, 3, 3 with the patch below |

**The fourth cut is not sure.** It needs nine tenths of the cards' time, and ends in the last second. Why the idle machine missed it each time was not traced. In the other logs, it was lost when the first two both wrote the 16 MB of libraries.
With six servers a node uses four, so two cuts always run together. Spreading a lasting write over eight (`alternatives/lasting-writes-over-eight-servers.patch`) gained too little for its dials,
and made the mean a tenth worse with slow nodes, in simulation. With one of three servers of 8 MB/s killed after 3 s, one real run saved three, and the fourth lacked 1 MB.

Also tried, in simulation, and dropped: ordering by quarters of the size, so that near-equal cuts do not swap (no gain); trials twice as often (worse); and four places at first (a gain of 7% with slow nodes, and one cut fewer when a server dies).

## The storm of 16 members on 8 hosts

`benchmarks.wide_site storm`, from the servers' logs of one run at a load of 75. The cards need 13.4 s, and the last member ran again after 27.3.

| Seconds | Where they go | Whose |
|---|---|---|
| 1.4 | Libraries and repeated requests make the bytes 1.10 times the state. | The writer's |
| 1.1 | The first 4 s run at 45 of 80 MB/s, while the number of places is found. | The order's |
| 1.7 | Then 70 of 80, with the servers' shares between 111 and 167 MB. | A node uses four servers of eight |
| 3.1 | The last members begin late, and each needs 6.7 s of its own card. | The order's |
| 5.1 | The copy runs at 55 MB/s, and ends so long after the write. | The dealer's |
| 1.5 | The notice, the last read-back and the restore | |

Serving all at once would remove the 3.1 s, but would save nobody if the notice were too short. **The target of 1.5 is missed.** Three runs at a load of 70 to 105 gave 2.04, 2.28 and 2.61,
where earlier ones gave 1.8 to 1.9, so this may be a loss. The two builds were not timed in turn, but the simulation also ends the writes up to a tenth later. In the worst run the copy ended after 23.5 s, and one restore then took 11 s, which was not traced.

**It is a loss.** The two builds were then timed in turn, three times each, on 32 cores that ran nothing else. The machine's host took much time from both in the second round.

| `benchmarks.wide_site`, over the cards' limit | `1f2d0dd5` | `8ac3b93d` |
|---|---|---|
| `storm`; none was killed in any run | 1.90, 1.81, 1.69 | **2.18, 2.79, 1.93** |
| `move`, with equal hosts | 1.68, 2.32, 1.74 | 1.45, 1.95, 1.59 |
| `move`, with one slow host a site | 1.45, 2.27, 1.48 | **1.83, 1.91, 2.07** |
| Hosts' core-s/GB in the move with equal hosts | 33, 51, 30 | 29, 37, 29 |

Serving writes in the line's order was kept, since it saves three cuts of a short notice where the build before often saved none, and a lost cut costs far more than these seconds. [The storm has since been traced and mended](last-rounds.md).
Which change slowed the move with a slow host is not known. The guesses are that a node now opens two requests at each server from the start, and that fetches are longer. [A timeline later showed the causes](asking-for-turns.md).

## Links that were taken for slow

The case of a site's second link passed in one run of three, at 1.19, 1.52 and 1.84 times the least. A copy's first report has no bytes, since a fetch counts when it ends. That one sample cut the link's estimate to a tenth,
every copy left the link, and nothing measured it again. A rate now lowers a link's estimate only by what 12 MB in flight cannot explain. Two runs then gave 1.10 and 1.12, and the slow link's case took 39 s in place of 45 and 55, where 35 is the least.

## Restores over a link

- **They had no turn.** A restore that waited in the line took that for a standstill, and searched for each chunk beside the others. The dealing server now gives up only when nothing at all arrives, and a launch's nodes share one turn.
- **The source was the nearest.** Now a holder with nothing left to send takes half of what waits for the others, and repeats late fetches at the end (`second_source.py`). With either of two links of 6 MB/s at a twentieth, 92 MB took 21 and 24 s from the kill, where the sound link needs 15.
  The price is that a far or paid site also sends, once a restore has lasted 3 s.
- **An image that lacked under 16 chunks was searched for.** That took the slow link, and failed with "fell silent". It cost 241 member-seconds in the slow link's row below.
- **Standbys.** After a lease of silence, a paused job's checkpoint is repaired towards a site with room for the job, unless a holder has room. The first build made it wait 17 s longer, since a repair counts as a doubt, and each doubt begins `patience_s` afresh.

Not mended: an early launch that knows its root, and whose copy then goes elsewhere, still searches for each chunk.

## What each fault costs

Member-seconds, with real processes at a load of 60 to 110. The scenes and their least costs are those of the review of `deaa6be6`. Each figure is one run, and a second is from a later build.

| Fault | `deaa6be6` | Now | Least | Ratio |
|---|---|---|---|---|
| Four saved members, no other fault | 119, 140 | 85, 83 | 70 | 1.2 |
| The leader; a gateway's host; 5% loss | 137; 132; 111 | 91; 92; 86 | 70 | 1.3 |
| The target site is lost | 191 | 126, 125 | 86 | 1.5 |
| The target's store is frozen | 250 | 137, 138 | 86 | 1.6 |
| One link at a twentieth | 514 | 127, 241, and 133 once mended | 117 | 1.1 |
| The source is cut off for 4 s of every 10 | 318 | 161, 179, 154 | 86 | 1.8 to **2.1** |
| It is cut off for 45 s | 309 | 217, 223 | 190 | 1.2 |
| Its store is down for 45 s | 321 | 208, 210 | 160 | 1.3 |
| Eight notices, with storage for 4.5 cuts | 462 | **616, 590** | 240 | **2.5** |
| And the leader is lost; or the site is cut off | 589; 857 | 450; 662 | 240; 416 | 1.9; 1.6 |
| Eight wall limits at once | 205 | 143 | 100 | 1.4 |
| A site goes for good | 617 | 560 | 269 | **2.1** |

- **Eight notices cost more than before.** The members restart at their own site, so its one server sends each image twice, as a copy and as a restore. Reads have no order: 22 streams shared the card equally, the copies got under half of their links,
  and seven members ran again in the same second. Restarting where the copy goes would halve that load. An order for reads, like the intake's, would let the first run early. [The first has since been built](restarting-at-the-target.md).
- **The lost site's least leaves out `patience_s`,** which is 90 s for each of five members. The restores now take about 2 s.

All nine cases of that review passed on the last build, once each. A job with 1 MB of output completes 0.9 to 1.2 s after its exit, and 2.4 to 3.6 s beside an image's copy. The target of twice is **missed.**

## Two waits without a limit

A periodic cut on a shared file system is written beside the others once it has waited a minute, one at a time, unless they race a kill. Through servers it still waits for as long as more urgent writes fill them.
A cut's source hashes it itself once no copy has read any of it for two minutes. So a copy that queues for longer now costs a second read.
