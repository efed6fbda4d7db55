# What grows between 65 members and 300

**Problem.** The main job could be run at full size only once, and the largest run of its code had a fifth of the members. So whatever grows with members times pilots, nodes or servers had to be found on one machine.
All runs here were made at a load of 40 to 130 on 24 cores, one run each unless it says otherwise.

`benchmarks/wide_control.py` runs the real coordinators, etcd, agents, 45 stores and 45 gateways on the main job's timetable. Its 2,640 nodes are stand-ins, which report what a member would and take as long, but store almost nothing.

## The control plane is not the limit

The guess was that a planning pass, the pilots' news or the profiles would fill the leader's core. They do not. In the storm the leader used 0.2 to 0.36 of a core, etcd 0.14 and an agent 0.32, of which a third was handshakes.
The scheduler was an eighth of the leader's samples. Placing 300 members took 2.2 to 3.8 s, and a new leader answered 3.6 and 5.8 s after the kill. Nothing was changed for speed.

## What was found

| Finding | Change | Its gain by itself |
|---|---|---|
| A pilot that nobody had asked for got no work until the queue listed it, since only that told its size. | One with `max_nodes_per_pilot` proxies can have no more, so it is offered once a poll has missed it. Its deadline is the wall limit until it is listed. | Stand-ins: 525 to 515 s. Simulated, 65 members on nine seeds: 560 to 545 s. **It gains nothing where the queue lists at once, or where Towline submits the pilots.** |
| At a first launch every node dialled the server that lines up readers, and the holders of two small manifests. Each also had all servers asked three to six times where a chunk was. | A site of over 128 nodes forms groups, each with its own such server. Small chunks pass from node to node too, and only a chain's first node looks for the holder. | With 32 and 48 real nodes a site, three servers each spent 8 to 11 ms on every node of the site, which would be 7 to 10 s for 880. Now one spends about 9 ms on every node of its group, which would be 1.1 s. Both are worked out. |
| A new leader unparked the jobs whose last cut was under way. Its scheduler then cut them again, and five of those seven cuts were stored after the pilot's end. Only the 3 s of grace saved them from being killed, and real cuts take longer. | The coordinator stops such a job when the cut is stored, if its pilot's end is near. | Stand-ins: five jobs were stopped so, and every other last cut was stored at least 7.5 s before its end. With the wider margin below the run took 520 s. |
| The scheduler was not told what work a cut held if it had not ordered it. Such a member seemed to have lost minutes, and was favoured as the last. | The coordinator gives an estimate. | Not measured. |
| The margin before a kill allowed twice a write's time. On separate machines the slowest of 48 took 2.2 times the median, and left 5.6 s. | The factor is that of the slowest among as many members as run: 2 for up to ten, 2.4 for 38 and 3 for 300. | It is insurance, since one kill costs minutes. It should cost 1 s at an eighth and 3 s at full size, at 0.7 s for each second of margin. |
| A member that had outrun its estimate was taken to run for ever. At an eighth, the two last members each displaced another from a pilot with no known end, and got notice a minute later. | Places are compared by the member's likely end. The first member to end tells the others' length. | Simulated: no change in the makespan, and 100 cuts in place of 109 for 65 members. |

## What lost, or was left

| Idea | Result |
|---|---|
| Of pilots with no known end, take the youngest | Simulated: 575.9 and 575.8 s against 575.9 and 575.2. There is seldom a choice. |
| A server remembers for a second where a chunk is | Not built. It would leave the dials, and an old "absent" could send a restore to the slow search. |
| The margin follows the slowest recent write | Not built. Writes that queue by plan would then lengthen the margin, and so the queue. |
| The margin's factor is `exp(sigma * sqrt(2 ln n))` | That overstates the slowest of a few. It changed the plans of eight members, and a test then saw `towline sites` say 8 MB/s of a link of 6. That test passes with the formula that was kept, but why the estimate overshot was not found. |

**The simulator was wrong about restores.** It put a restore behind every copy, as a shared file system's turns do. Members with slots then waited 42 s in the storm. A server has a window for each site that reads, so the model now takes them in order of age.

**Five small members** lost 22.5 to 23.4 s outside their steps, apart from one that moved only twice (real processes, `--sleep`, one run at a load of 30 to 60): 6 s to the start and 16 to three moves. Nothing was changed for them.

## `heavy`

Nothing was changed for it. On seeds 1 and 5, between hours 15 and 125, 41 and 44 of the 50 members run. Marlin runs 7.8 on its 13 places, since each stay there lasts about 3.3 h and each copy takes its uplink for 0.35.
That uplink is 82 to 84% busy, Kestrel's 63 to 65% and Petrel's 72 to 74%, while 2 to 3.6 of Marlin's copies wait. Filling Marlin's would run about one more member, which is worth about 4 h of the 13 that are missing.
The mean member takes 152.9 h on seeds 1 to 6, and 133.6 h with 0.35 of the state, so both are above their targets before any tail. With 0.35, the first wait for pilots is 3.5 h of that, and slower steps are 2.2.

On seeds 11 to 14 `heavy` takes 165.1 h at `fbe435aa`, against 160.5 before these changes and others, at the same goodput. Single seeds moved by up to 14 h between two nearby commits, so that may be noise.
