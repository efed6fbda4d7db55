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
