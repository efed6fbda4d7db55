# Judging one fault in a storm by its cost

**Problem.** An ensemble ends with its last member, and one member that was killed unsaved made an eighth of the main job take 1.65 times its work. No campaign saw that.
They all judge safety, so a job that redoes everything passes. The campaign `storm` has no other fault, the nemesis strikes without a storm, and the simulation's transfers took no time.

## The design

[The manual](../docs/testing.md#one-fault-in-a-storm) has the commands and the rules.

| File | Holds |
|---|---|
| `tests/promises/one_fault_draw.py` | The storm and the fault of a seed |
| `tests/promises/one_fault_rules.py` | The judge. It sees members' steps, pilots' lives, and when each job was queued and each checkpoint counted. |
| `tests/promises/one_fault.py`, `one_fault_seeds.py` | The play in the lab, and the reading of its record |
| `tests/simulation/one_fault.py`, `rates.py` | The play in the simulation, with a rate for each store host and link |

A storm has 40 to 60 MB in all, and hosts of 0.6 to 6 MB/s, so that one pass over its bytes takes 10 to 30% of the lead. Without one host it takes under half of it, which is within what Towline claims.
Redone work is counted in steps, so a busy machine cannot add to it. Standstills are by the clock, so the lab's seeds are not in CI. Three simulated seeds are, with the judge's tests on made-up runs.

## Options

| Choice | What was tried |
|---|---|
| The calm run is played only when a standstill would be a breach without it | It can only raise the allowance. Three of about 30 runs in the lab needed it, so this nearly halves the time. A passing seed's allowance is printed without it. |
| Half the faults are aimed at the first member's last cut | With even draws alone, the code before [parked ranks](cut-first-and-keep-the-ranks.md) passed 30 of 30 simulated seeds. The fault must fall between a cut's write and its copy, about a tenth of the storm. With aiming and passes of up to 30% of the lead, where they had been 22%, it failed 2 of 50. |
| Simulated images have real sizes | Tiny chunks on tiny rates were not tried: the stores and the scheduler have constants such as 64 KB/s for a crawling fetch, which would make every transfer look sick. Real sizes cost about 6 s and 500 MB a seed, and let a seed mean the same in the lab. |
| Members get a first checkpoint from their user | Without one, most had none after 100 s. Their size was a guess, so they were parked at once, and growth changed nothing. |
| Fresh slots come from a site's queue | Pilots that the lab started on its own were released within a second, as nothing needed them yet. |
| A storm's wall limit is 1.6 times its pilots' life | Under one of 11 hours, or of 600 s, the scheduler released those pilots and took others. Those runs passed with no member moved, so the play now refuses such a start. |

## Wrong guesses of the judge

- It blamed 27477069 for slots that idled 50 and 61 s. The members were waiting for their copies: the count was seen half a second after the restart, and so was missed. A test now has that case.
- An aimed fault never struck if a notice parked a member at once, since its last step then came just before the storm. One run of seed 873 passed so, and some of the simulated seeds below may have.
  A fault that misses is still not marked in a seed's line.
- The simulated pack did not pad large chunks to pages as a real one does. No simulated chunk had been large before.

## What it does not judge

- That a site at rest holds at most two cuts of a job. Slow nodes, jobs that span, and nodes that write to a shared file system are not drawn.
- The simulation has no gateways, no windows of intake and no lost packets, and its hung reads hang the whole disk.
- It is a poor finder for each seed: the code that it was written against passes most of them. Run many.

## Seeds

All ran on a machine of 32 cores at a load of 60 to 250. Figures are the worst member's, beside what is allowed.

**On real processes,** 27477069 broke a rule in 2 of 12 seeds. Most were picked for a host that is lost near a last cut, and five ran before members were given a first checkpoint.

| Seed | Fault | 27477069 | With parked ranks |
|---|---|---|---|
| 376 | A host of the members' site is lost for good, 18 s into a notice of 40 | **Redid 96 s of 40, which was all its work,** and stood for 130 s | Redid 12 s, and stood for 62 |
| 811 | The same, in a notice of 60 | **The bystander was moved, and redid 14 s** | Redid nothing, and stood for 92 s of 160 |
| 873 | The same, 9 s into a notice of 30 | Redid nothing | **Redid 88 s of 30, which was all its work** |
| 38 | The same for a minute, 10 s before a wall limit | Waited for the host, and stood for 80 s | Redid 29 s of 54, and stood for 65 |
| 25 | A server is killed for a minute | Stood for 76 s | Stood for 45 s |
| 35 | A host is lost for a minute | Stood for 97 s | Stood for 97 s |
| 30 | A server freezes for good | Stood for 114 s | Stood for 103 s |
| 6 | A host is lost for a minute, 17 s into a notice of 60 | Not run | **Stood for 322 s of 271,** when the run was ended |

With parked ranks, seeds 3, 116, 201, 202, 204, 205 and 206 passed too. So 13 of 15 did.
Those runs came before the lead watched the servers that hold its parked cut. With that, seed 376 redid nothing, and so did seed 873 in both runs in which its fault struck.

**In the simulation,** 46 of the first 47 seeds passed with parked ranks. The code before them failed seeds 3 and 6 of the first 8. In seed 6, which is in CI, a member redid 118 s of 60.

### Breaches

- **Simulated seed 3, since mended.** The disk of a server that holds parts of the last cuts hangs, while the ranks are parked. The coordinator knows that 8 s later, and 18 s before it stops them, but does not ask for those cuts again.
  The worst member stood for 168 s of 138. Only a holder which missed a probe counted as gone. In the lab that seed hangs only the reads, and passed.
- **Seed 873 in the lab, since mended.** The coordinator learnt of a silent loss only after the pilots had ended, so the parked ranks were not cut again.
- **Seed 6 in the lab, which is open.** It was seen once, at a load of 200. After the loss, the copies of four members waited over 200 s for fetches from one sound host, whose card carries 0.8 MB/s.
  The guess is that two dealers' fetches and their repeats shared that card until each was given up. The simulation passes that seed.
