# What limits a store host

**Problem.** In a move of 138 GB between separate machines the copy ran at half of the link, about 140 MB/s a host, while the target's hosts used 1.3 to 1.8 of their 4 cores.
Without the new nodes' reads it had run at 2.4 to 2.8 GB/s. The guesses were the event loop, the interpreter's lock and the dealer's window, and nothing in the record could tell them apart.

Figures are from real processes in the lab unless marked. "Quiet" is a virtual machine of 32 cores that ran nothing else, with three alternating runs. Its host still stole up to a quarter of its time.
"Loaded" is one with a load of 80 to 110.

## Measuring first

A server can now log where its time goes ([the key](../docs/performance/store.md#where-a-servers-time-goes)). Two shapes of `benchmarks.wide_site move` were run with it, quiet, with the stores in memory so that one disk is not the limit.

| Before any change | One host a site, 8.6 GB | Twelve hosts of 250 MB/s, 17 GB |
|---|---|---|
| The move, s | 24.6 to 34.3 | 23.2 to 29.7, where the cards need 8.6 |
| Cores that a target's server used | 1.8 | 0.5 to 0.6 |
| The dealing server's loop: running; waiting for a core | 0.18; 0.14 | 0.39; 0.35 |
| Decrypting 1 MB, which takes 0.3 ms alone | 3.2 ms | 1.4 to 4.3 ms |
| A fetch | 0.28 s | **0.31 s, for one chunk** |
| Sources that had all their places taken, of 12 | | 10, with 6 GB queued |

So there were two limits, and neither was the event loop's own work.

1. **The dealer's window collapsed.** A host is dealt what it has lately carried in 0.3 s. A fetch passes about ten threads and loops in five processes, and on busy hosts those steps alone took most of that time.
   The fetches then showed a low rate, shrank to one chunk, and gave the dealer most calls just when it was slowest. The nodes' reads and questions are what makes the hosts busy.
2. **Each chunk took about 45 turns at the interpreter's lock,** by a count of the calls that let go of it. A thread that must sleep for the lock must also be woken, and this kernel wakes threads on cores that are already busy.
   So each turn could cost milliseconds, while most cores were idle.

The first shows in the dealer's own model, with cards of 300 MB/s (simulated, as the time over the cards' limit):

| Seconds of calls around each fetch | 0 | 0.05 | 0.1 | 0.15 | 0.2 | 0.3 |
|---|---|---|---|---|---|---|
| Before | 1.07 | 1.23 | **2.29** | 3.15 | 3.88 | 8.35 |
| With longer fetches for a backlog | 1.01 | 1.07 | 1.14 | 1.20 | 1.28 | 1.43 |

## What was tried

| Change | What it gave by itself | Kept |
|---|---|---|
| A window of 1 s for every copy | Twelve hosts: 23.5 and 19.7 s against 29.7, 24.1 and 23.2. A third run took 55.6 s while a quarter of the time was stolen. | No: urgent work and every copy's end would wait as long |
| **Fetches grow up to four times while a source's backlog is over three windows** | 1,050 to 1,125 fetches of 12 MB, where there were 2,865 to 3,093 of 4 MB. The dealer's loop fell from 0.27 to 0.34 cores to 0.24 to 0.26. | Yes |
| **One frame for a message,** in place of four of 1 MiB | One host, 4.3 GB: 12.3 to 13.2 s against 14.0 to 15.0 | Yes. A stream takes 2 MB more. |
| **Small neighbours in a pack are read together, and the index takes many rows in a statement** | A target's core-s/GB for chunks of 87 KB: 10.2 to 10.7 against 16.3 to 16.6. One host's commit: 50 to 59 ms against 71 to 111. The two were not timed apart. | Yes |
| **A hint is answered from a Bloom filter or the index,** with no look at a file | With the filter alone, a claim at twelve hosts took 7 to 9 ms against 22 to 27. In S3 the look was a HEAD for each pack, one after another. | Yes |
| `SCHED_BATCH` for the server, so that a woken thread does not displace the lock's holder | 12.8 to 13.3 s against 12.3 to 13.2 | No |
| Seven first streams in place of three at 52 ms | With all the rest, 1.18 to 1.24 against 1.20 to 1.26 | No: a slow link would begin with a long queue |
| **A stream that was 2.5 times slower than the last is taken last** | Nothing that could be measured. It guards the longer fetches against the stream that is described below. | Yes |
| Reno in place of BBR between sites; five places in place of three | With cards of 10 MB/s, loaded, twice each: 1.72 and 2.20; 2.25 and 2.28; against 1.88 and 2.02 | No |

Together, one host moved 4.3 GB in 12.3 to 13.2 s against 15.2 to 21.4. Twelve hosts moved 13 GB in 22.8 to 29.9 s against 24.3 to 35.3, which is within the noise.
There the threads now mostly wait for bytes that the sources have sent, so the limit has moved to the emulated link or to the one machine's scheduler.

**Worker processes were not built.** With twelve hosts a server used about half a core, so its lock was mostly free, and decrypting was still five to fourteen times slower than alone. So most of that wait is for a core, which a process would have too.
A worker would also need the connection's keys, the timing of hung reads and the server's death to be passed on. A host that needs more than about 350 MB/s on all three legs at once should run several servers.

**Wrong guesses.** That the cipher or the hash holds the lock: both let go of it. That idle servers are costly: with eight hosts a site, each takes 0.4% of a core, which would be 100 of the 2,627 core-seconds at 45 hosts.

## On separate machines

The move of 138 GB was then run once more ([the whole run](where-the-time-goes.md)). **The copy kept up with the write, at 2.2 and then 2.5 GB/s, and the cut counted 3 s after the last write,** where it had taken 44 s.
The write itself took 56 s and not 48, and the machines were others, so the two runs do not show each change's share.

| The target's twelve hosts, of 4 cores each | First 30 s | Next 29 s |
|---|---|---|
| A fetch: MB; seconds | 15; 0.54 | 20; 0.69 |
| Of those seconds, the calls between the dealer and its servers | 0.05 | 0.05 |
| GB queued, on average | 5.8 | 8.5 |
| A server's cores; its threads that waited for a core | 0.6 to 1.1; 0.8 to 1.9 | 0.7 to 1.0; 1.5 to 2.8 |
| A host's cores: busy; stolen | 1.4 to 2.6; 0.1 to 1.5 | 1.6 to 2.7; 0 to 1.4 |
| The dealer's loop: running; waiting for a core | 0.42; 0.25 | 0.40; 0.20 |
| Segments sent again | 0.1% | 0.1% |

So the hosts' processors are now the nearest limit. More threads waited for a core than ran, though a core or more of each host was idle, and the machines' tunnel used as much as the servers.
The next is the dealer's host: it fetches its share too, and its loop was 15 to 23 ms late where most others were under 6. Dealing it less, or dealing from a process of its own, was not tried.

## The hosts' core-seconds

`benchmarks.copies`, quiet, gives 4.6 to 5.4 core-s/GB for two hosts at 400 MB/s, against 4.9 to 6.5 before. The source's server takes 1.5, the target's 2.2, and the two gateways 1.3.
**The target of 2 is out of this design's reach on these processors.** Each pass of the cipher or the hash took 0.28 core-s/GB (loaded), and a copy needs five: hash and seal at the source, and open, hash and read-back at the target. With the gateways that is 2.7 before any disk, socket or Python, and a move adds three more passes.

With eight hosts of 10 MB/s a move of 1 GB still costs 28 to 32 (loaded), which is a fixed cost and not one for each byte. It makes about 400 dials, at 10 ms for a server and 45 ms in all between sites,
and 10,000 requests, each of which wakes an idle process. Python is 35% of the samples, the kernel 36%, and handshakes 10%.
Every server is still asked about each chunk that a node looks for, so the questions grow with the hosts. One that finds nothing now costs about as much as an empty call.

## Slow cards, and the outlier on a fast link

With cards of 10 MB/s the write runs at the cards' rate, and the copy at about four fifths of it until the write has ended. More places and Reno did not change that, and the cause was not found.
The new nodes' leg begins 4 to 5 s after the order, which alone makes 1.3 to 1.4 times the limit on cards that are then full.

A trace of the gateways' sockets at 100 MB/s and 52 ms showed 11% of segments sent again, and **one stream of six that BBR kept at 6 MB/s for as long as it was busy, beside others at 20**.
A copy whose last fetch lies on such a stream ends late. That may explain the one run of 1.82 times the link's time, but so may time that was stolen from the machine, which made one run above 2.5 times as long.
Twelve quiet runs of `benchmarks.copies` showed no outlier, with the old code or the new, so the cause is not proved.
