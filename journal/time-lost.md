# Work done, time lost and the last line

After two outages, five members all read "running", and the slowest had the fewest moves.

## Time

A timesheet in the job's record is extended at each change of use, and is otherwise changed only by moving time between uses. So the parts add up,
and a failover loses nothing. Jobs that only wait have none. Deriving the sums from the story was rejected unbuilt: long stories have gaps, and each status would decode pages.

- With no quorum, nobody sees the ranks stop. So the lead reports its total stall afterwards. The first version took that only from unsaved work, and booked
  1.7 s of a 60 s outage, because the report of a cut had come first. With real processes, 55 s without a quorum is now booked as 39 s: a lease runs on at first.
- Comparing with the median member hid an outage that hit three members of five. The reference is now the upper quartile.
- A script that sends no message runs on without a lease. That time is booked as an outage all the same.

## The last line

It travels in the node's state, and the lead reports it at most each half lease. The leader keeps it in memory and wakes no waiter. Asking each lead from the client was
rejected unbuilt: 300 connections for a status, and nothing from a site that is cut off. It carries a Unix time, since agents repeat old reports to a new leader.

It marks no position for `put` and `signal`, unlike lines that a follower was shown. Or else a job that nobody had looked at could have its events refused for not printing a warning again.

## Cost

`benchmarks.year_of_use --nodes 1024 --queued 20000 --ended 4000`, stub ranks, one run each, side by side on a loaded machine. The later version has other changes too.

| | Before | After |
|---|---|---|
| Leader's cores, steady; with the page | 0.15; 0.30 | 0.16; 0.30 |
| Its MiB, steady; after a failover | 281; 234 | 289; 227 |
| Status p99 in ms: steady; with the page; after a failover | 27; 26; 64 | 38; 45; 57 |

One status takes 1 to 2 µs more, on 6 to 7. A record grows by 75 bytes if ended, 250 if running, and not at all if it only waits.
