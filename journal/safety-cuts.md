# One more cut before a known end

This design has been replaced by [cut first, and keep the ranks](cut-first-and-keep-the-ranks.md).

**Problem.** In a run of 38 members on separate machines, one was killed with 250 s unsaved, and the run took 876 s. Its pilot's end was known. Its first cut ever was ordered 7 s before that end.
One of its computers had half of its time stolen, and cuts there took 13 s. Of that run's 137 cuts, half took 2.7 s, 90% 7.9, and the slowest 16.7.
A margin of two or three usual cuts does not cover that, and at full size there are 400 such departures.

## Options

Simulated with `benchmarks.timetable`, as the mean makespan of 12 seeds. Each row is for jobs with over a minute of unsaved work.

| | 38 members | 65 members | |
|---|---|---|---|
| As before | 552 | 550 | |
| Leave ten cuts' time before the end, and run on if there are no slots | 567 | 561 | The rest of each pilot is wasted. With a tenth to spare, the mean wait for slots doubled. |
| A cut while the ranks run, for wall limits only | 555 | 552 | |
| And leave early under a notice | 557 | 555 | |
| **A cut while the ranks run, also under a notice** | 559 | 552 | Chosen. With 300 members, 558 became 562 in three seeds. |

The last cut then gets at least twice the time that this one took. That figure stays with the gang: shared with its siblings, one slow machine would make all of them leave early.

The simulator's cuts vary little, so it shows only the cost. For the gain, the spread of a cut's pause was raised to a sigma of 1.2, in a build whose last cut did not yet get that longer time:

| Mean; worst; jobs on a pilot when it ended | 38 members | 65 members |
|---|---|---|
| Before | 569; 740; 1 | 642; 883; 5 |
| With the cut | 565; 582; 3 | 561; 589; 2 |

So **it bounds the loss, and does not rule out the kill.** A last cut that is slow by chance still misses, and costs about 40 s of work. A gang that is always slow is found out in time.

These figures had a least lead of 20 s. It is now 30, since a cut beside running ranks is slower than the 16.7 s above. In the lab, with real processes, a job was cut 30 s before its last cut,
once ahead of a wall limit and once under a notice of 40 s, and redid nothing.

**The price** is one more cut for each such move, or about 2 s of a member's time. A job gets none if its cut takes over a twentieth of the unsaved work, or if its last cut has 90 s anyway.
Without that second limit, one seed of `heavy` went from 156.5 to 170.8 h, and one of `heavy_sparse` from 134.4 to 133.3. With it both are as before. `ensemble` took 31.93 h against 31.95, without it.

## What it added to a storm

The next run of 38 members on separate machines took 553 s, and none was killed. But in the storm a cut took up to 28 s to count, where an earlier run's took 12.
This cut wrote 726 MB and the last still 584, and both were copied. So it is now copied only if the last is lost, and it waits while cuts queue at the storage.
Simulated with `--hosts-speed 0.7` and eight seeds, 38 members took 582 s before, 581 with the first change, and 573 with both. 65 members took 549, 548 and 548.
The price is that a job may get no such cut where the storage is busy throughout.

## At full size

In one run of 300 members at `1e9fd025`, a store host died in the storm. Seven jobs were still on a pilot when it ended. Two of them went on from this cut, and five lost their work.

**Not copying this cut had a price there.** 24 jobs had their newest cut partly on the dead host, with no copy yet. Each waited 165 to 430 s, as long as its work had taken, and then redid that work.
Eight of them had taken this cut 22 to 49 s before the host died, so a copy would probably have saved them. The other sixteen had taken none, and why was not traced.
The simulator loses no store host, so it could not show this. The choice was left as it is, since no run remained to compare the two.

**Why copies were late.** Each site's dealing server had its event loop at about 0.8 of a core in the storm, and its timers were 30 to 120 ms late. A fetch took 0.4 to 0.8 s and stayed at one chunk,
since its size follows the rate that fetches reach. So a site took in 120 to 600 MB/s of copies, while its hosts had half of their cores free. All 27 restores of over 35 s were at the site with the slowest dealer,
and 17 of those had to fetch their whole checkpoint through it. Sizing fetches by a site's whole backlog is the next thing to try.
