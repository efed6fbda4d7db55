# Cutting the power under the new path of copies

**The question,** which one machine cannot answer, since its processes share a page cache. Writes, copies and read-backs now overlap, and hosts take work as they are free.
If store hosts and the leader lose their unsynced writes in the middle of that, is every checkpoint that had counted still whole at two sites?

**The run.** `benchmarks.machines` at `546ca77e`, on ten virtual machines of 2 cores: three sites of two hosts and two nodes, with three coordinators. The links had 16 to 30 ms and 300 Mbit/s. Three users' jobs were cut every second,
so that copies were always under way (`--users 2 --hasty 2 --heavy 3 --steering 1 --seconds 400`). The machines had no Open MPI, so its shapes were left out. A power cut dropped every write that had not been synced.

| What lost its power | Times |
|---|---|
| All six store hosts, and so all three coordinators, within about a second | 4 |
| The three hosts with a coordinator | 1 |
| One whole site | 2 |

**The answer is yes: the checker found no breach.** It read 225 checkpoints, 245 inputs and 302 outputs from the disks. After each restart it read those of the last 90 s again, beginning before the daemons could repair them. 105 jobs completed with the stock launcher's results, and 157 processes were restored.
Before three of the four total cuts, a checkpoint had counted within the last 1.6 to 2.6 s, and a submission had been acknowledged within 2.5 s before each.

**What it does not show.** It is one run. Large chunks are written directly, and such writes outlast these machines' power loss, so a missing `fsync` of a pack could pass; the simulation covers that.
No broken build was run beside it this time. The checker first stopped on a shape that two users shared and that had two stock runs, so the record was judged again with only the first.

**The question again,** since nodes now ask for turns, ranks are filled before their cut's root is written, and the coordinator's witnesses vote by majority: does the answer still hold?

**It does.** The same machines and users at `09951910` (`--seconds 270 --seed 4`) had three power cuts of all hosts and one of a site, and the checker found no breach. It read 117 checkpoints, 115 inputs and 204 outputs from the disks, and 81 jobs completed.
Two of the cuts came 0.02 and 0.48 s after a checkpoint had counted. This deployment has three coordinators, so it does not try a lone coordinator's voters, and its ranks may be too small to be filled early.
