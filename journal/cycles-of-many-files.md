# Cycles of 300 members with 256 files each

`benchmarks/many_files.py cycles`: real processes on one machine, with one store server for each of two sites. The target is 10 s beyond the programs. **It is missed.** The first row is from a load of about 10,
and the others from loads of 40 to 85, so the core-seconds say more than the times.

| Step | A cycle, with 1.4 to 2.5 s of programs | Proxies, core-s | Coordinator | Stores |
|---|---|---|---|---|
| Before | 81 s | 146 | 57 | 47 |
| [Pages](paged-trees.md) and [a restore in C](idle-files.md) in the proxies. In the coordinator, a join walks only along its pattern's fixed start, and eight joins no longer read one output at once | 39, 39 | 58 | 12 | 33 |
| One collection for members that end together, fewer young collections, and a small buffer for a small cut | 41 | 54 | 12 | 29 |
| Fewer paths resolved in a join | 33, 36 | 46, 48 | 10, 11 | 37, 32 |
| The same with one file each | 24, 26 | 20 | 5 | 24, 27 |

The stores' own code changed meanwhile too. The profile had put full collections at a sixth of the proxies' time, but the gain from the third row is within the noise.

**Where the time is now.** Two thirds do not depend on the files. Each store server spends 40 ms of one interpreter on each member, for its inputs and its output, so 300 members take 12 s at the least. In one
cycle, the last member got its inputs after 18 s and had its output counted after 23. Joining 300 outputs for the analysis took 9 s, starting it 3, running it 4 and ending it 2.

Next would be to write and confirm the inputs of all members that become ready together in one request, and to join each member's output as it arrives.

On 32 idle cores at `4d4a820`, a first cycle took 29.9 s with its programs, and 45 core-s of proxies, 6 of the coordinator and 17 of stores. The measurement's own time limit ended the run in the second cycle.

## An account of one cycle

That 29.9 s was a first cycle, which includes the submissions and the pilots' start. The benchmark now prints the last cycle's phases. These are second cycles, one run each, at loads of 30 to 80 on 32 cores.
The two runs before had a sampling profiler attached.

| Seconds from the previous analysis | Before | Before, again | With the two changes below |
|---|---|---|---|
| The last member has its inputs | 4.4 | 5.6 | 5.7 |
| It has started | 6.8 | 9.1 | 7.8 |
| It has exited | 10.3 | 12.9 | 13.4 |
| Its output counts | 13.5 | 15.4 | 17.7 |
| The analysis has its inputs | 16.8 | 19.7 | 20.2 |
| It has completed | 21.2 | 25.0 | 25.3 |
| Beyond the programs | 19.7 | 21.3 | 22.8 |

- **Outputs are read as their members complete.** The wait for the analysis's inputs fell from 3.3 and 4.3 s to 2.5. The rest is the join of 77,000 names, and writing its tree. It costs the coordinator the memory of up to 400,000 entries.
- **A job's start and end no longer look at every other job of the machine.** They did so for names in `/dev/shm`, on the event loop and under one lock. Waiting for that lock was 9% of the samples of a proxy's loop. Its gain was not measured by itself.

The whole cycle shows no gain beyond the noise of the load, and **the target is still missed.** What remains has no single cause:

| Part | Cost for each member | Made of |
|---|---|---|
| The first site's one store server | 25 to 30 ms | Small requests and trips to threads, for two roots. No function has a tenth. |
| A proxy | 130 to 200 ms, two fifths of it in the kernel | Making and removing 512 files, and the final cut. |
| The coordinator | 30 ms | Half is decoding, checking and joining trees. |

The store server and the coordinator are one interpreter each, so each needs about 9 s for 300 members. Ten seconds would take confirming many roots in one request, and trees that are joined by pages and not by names.
