# The waits around a start, and what an idle proxy costs

[The main job's table](where-the-time-goes.md) left three losses outside the stores: 30 s for a successor, 16 s until the first step, and proxies that used 40% as much processor time as the sleeping ranks.

## The successor

**The guess was wrong.** The journal had said that an agent offers a pilot only once the queue lists it. That holds only for a pilot that nobody has asked for, whose size and deadline nothing else tells.
All of the rig's pilots are such, and it hid each for 15 s, lest the agent cancel it. The agent of `deaa6be6` already spared those. A pilot that the agent has asked for is offered when its proxies have joined.
On the private Slurm, polled every 30 s, that was 1.5 to 3.8 s after Slurm had started it (seven pilots, on a loaded machine). So nothing was changed in the agent. The rig has `--listed-after-s`, and keeps 15 as its default.

**Running it on Slurm showed a real wait of the same size.** The queue signals the batch script too, so the script slept through `KillWait` lest the proxies lose their grace. It did so also when the pilot had been released, and its
proxies had ended. The successor then waited for idle nodes. `srun` survives the signal, and succeeds only once all its tasks have, so the script now sleeps only if `srun` has failed.

| Private Slurm 22.05, `KillWait=30`, a cluster with room for one pilot; one run each, side by side | At `1f2d0dd5` | Now |
|---|---|---|
| From the pilot's release until Slurm starts its successor | 30 s | 1 s |
| The job stands still | 32.5 s | 3.9 s |

- Reading the status of a background `srun` lost: in half of 3,000 tries, a signal that came with its exit made `wait` report a failure. In the foreground none of 2,000 did.
- PBS still sleeps, since `pbsdsh` does not tell whether its tasks have ended, and there was no real PBS to try it on.
- With `overlap_nodes = 0` the successor is submitted only once a poll shows its predecessor gone, which adds up to an eighth of `poll_s`.

## From a submission to the first step

`benchmarks/first_step.py` prints the ledger. On a loaded machine, with warm caches, examining an array takes about 0.9 core-s and 2 ms for each member. The survey of the submitter's directories is 0.6 of the 0.9.
Two calls to the coordinator take 0.15 s, the upload 0.3 to 0.8 s, and the second copy with the commit 0.4 to 0.7 s, for 300 members as for one. No poll or fixed wait was found on the way.

[The manual](../docs/performance/ensemble.md#from-a-submission-to-the-first-step) has the figures from an idle machine. **The start is no quicker than before.** In three runs in turn with those, `1f2d0dd5` began the last first step after
4.5, 4.5 and 8.2 s with 300 small members, and after 3.3, 3.3 and 4.7 s with two wide ones. Placing and launching 300 members takes 1.4 s after the answer, which was not profiled.

| Idea | Verdict |
|---|---|
| Read the job's commands once for a member, and add the standard commands as one set | Kept. It is too small to tell from the noise. |
| Upload the software while the survey runs | Not built. It could hide about 0.45 s. But the survey would race with the submission's own cache files, and its limits are in seconds, so equal submissions would differ by chance. |
| One archive for the proxy's imports | Not built. It makes 4,568 `stat` and 908 `open` calls, which take under 5% of its 0.6 core-s on a local disk. On a shared file system they would matter, and there was none to measure. |
| Make the ranks start sooner | Not tried. A rank takes about 36 ms until it has made two steps, spread over the loader, page faults, `MPI_Init` and spinning. The proxy, the ranks' parent and the router add 1 core-s for 64. |

**Five small members** (`benchmarks/ensemble.py --sleep`, one run at a load of 80, which spoils its figure of lost time). In all 18 moves the job was placed within 0.01 s of its cut's counting, and ran 0.06 to 0.24 s later.
So the control path of a move has nothing left to remove. In 15 of them, 4.2 to 5.2 s passed from the stop until it ran again, and the write before that took about 0.9 s. The link needs 4.5 in all. Three moves and the start already take over 17 s, so that target needs two moves.

## An idle proxy

| What ran while the ranks only slept and talked | Share of the proxy's samples | Now |
|---|---|---|
| Whether the node can still spare the kept buffers, four times a second | 43% | It reads only the files that can lower the answer: 0.29 ms in place of 1.32 |
| Which pairs of ranks have earned a socket, four times a second | 11% | Every 2 s once a step is 20 s old. Ranks ask for a look when a pair first earns one. A pair that earns a later socket waits up to 2 s longer. |
| The kernel's count of kills for memory, twice a second | 4% | It looks for one line |

In the same runs a proxy of 64 ranks fell from 1.2 to 1.4% of a core to 0.6%, and one of ten small jobs from 4.6 to 4.8% to 1.8 to 2.5%. With a cut ordered every 20 s, the first fell from 6.2 to 7.1% to 3.5 to 3.7%,
mostly because cuts themselves became cheaper between the two commits.

So the looks were under half of the 3% on separate machines. The rest is cuts: the ordered ones, and the four trials of a step's first four minutes. The trials cost the rig's members several seconds of pauses, and a real member of 30 hours nothing that matters.
They were kept, since dropping one would let a job that cannot be saved run on for longer.
