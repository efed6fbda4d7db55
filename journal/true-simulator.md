# Fitting the simulator to the runs on separate machines

**Problem.** `benchmarks.timetable` gave 1.12 times the work for an eighth of the main job. Separate machines gave 1.34 times the work by the median step, and 1.19 for 65 members.
A planner that is tuned on such a model is tuned for the wrong losses.

## What was added

| Missing | Now | Fitted to |
|---|---|---|
| Uneven computers | A site's nodes are dealt out to its computers in turn, as in the rig. Each loses a lognormal share of its speed, drawn again about every 400 s. | The row `slow`. The sigma of 1 and the 400 s are guesses, since no run recorded each computer's speed. |
| The time until a successor gets work | 16 s after its start, where it was 3 | The rig's listing and its poll |
| The submission | 6 s | First placed |
| Starting and restoring | 9.3 and 2.2 s for 64 ranks a node, each with a spread | First started; placed to running again |
| What a second cut writes | 0.66 of the first | A real member of 32 ranks in the lab |
| A periodic cut | It pauses for 0.5 s, and the job runs at 0.4 of its speed until it is written. The scheduler hears only of the pause. | `freeze`; the row `pauses` for 65 members |

The two runs had different machines, so each has two figures of its own: `--median-loss 0.011 --hosts-speed 0.8` for the eighth, and the defaults for 65 members.
**Both runs were used for the fit, so neither tests it.** The rows `slot` and `stop`, the counts and the makespan were not fitted: they follow from the planner and the timetable.

## The ledgers

The planner is that of `1f2d0dd5`, and the timetable is the real runs' own. Simulated figures are means of 12 seeds, and the real ones are one run each.

| Seconds | An eighth: real | Simulated | 65 members: real | Simulated |
|---|---|---|---|---|
| Makespan | 643 | 604 (586 to 630) | 576 | 567 (552 to 589) |
| `start` | 17 | 15.7 | 16 | 15.6 |
| `stop` | 8 | 4.8 | 4 | 3.6 |
| `copy` | 3 | 1.2 | 0 | 0.8 |
| `slot` | 13 | 14.0 | 16 | 13.8 |
| `restore` | 6 | 7.9 | 5 | 4.4 |
| `pauses` | 11 | 6.4 | 5 | 2.7 |
| `slow` | 22 | 26.2 | 13 | 15.7 |
| `end` | 1 | 1.1 | 1 | 1.1 |
| Moves; cuts before the end | 50; 89 | 48; 83 | 75; 159 | 70; 158 |

The makespans are 6% and 2% short, and the time lost by the last member 24% and 9%. The eighth's `stop` and `copy` are 5 s short together: its two hosts a site had a longer tail than the model's.
The real `pauses` is every step that took 1.5 times the median, so it holds
the computers' worst moments too. Added to `slow`, it is 33 against 33, and 18 against 18. The real eighth also had restores of up to 32 s from a fault that has been mended since.

**A wrong guess.** The real runs logged 128 and 225 cuts, which was read as two periodic cuts a member. Each member's output is stored by a last cut, which is logged like any other. It is one a member.

**What it still lacks.** It does not reproduce the collapse at `deaa6be6`, whose stores and planner are gone. Nothing in it grows with the deployment but bytes: not the servers' small calls, not the
submission, and not the coordinator's work. The real runs at full size started their last member after 49 and 74 s, where the model says about 20.
