# Where the real ensemble loses its seconds

`benchmarks/ensemble.py` lost 23.0 s against a target of 16, and 11.6 s as legs against 5. This entry accounts for both. **Both targets are still missed,** and only one small cause was removed.

## Method

Six runs of each short form, side by side on an otherwise idle machine of 32 cores, three at `30c3992` and three at `a575cd7`. Each member makes one move, at a site that is at its node limit.

```sh
python benchmarks/ensemble.py --members 3 --members-per-site 1 --steps 500 --stock-steps 50 --wall-s 16 [--legs 5]
```

The very first run, on a fresh machine, took 4.9 to 7.3 s to start, and one of its members moved twice. The table leaves it out. One run of each full form, on a loaded machine, gave the number of moves: three, and four for one member of legs.

| Seconds, for one member | Images | Legs | The trace imposes |
|---|---|---|---|
| Until the first step | 3.1 to 4.4 | 3.6 to 5.2 | Up to 1.0 in the queue, and 0.4 for the inputs' second copy |
| Each move: park and store | 0.5 to 0.8 | 0.2 to 0.3 | |
| Each move: the rest of the copy | 4.6 to 5.8 | 0.1 to 0.4 | 4.5 for an image, 0.1 for a leg |
| Each move: waiting for the successor | 0 | 0.3 to 1.1 | |
| Each move: restoring, and starting the leg | 0 to 0.1 | 0.6, of which `mpiexec` needs 0.3 too | |
| Slower steps, and boundaries with no move | 0.2 at most | About 0 beyond `mpiexec`'s | |
| The end | 0.3 to 0.4 | 0.4 to 0.6 | |
| **The last member with three moves, worked out** | **22** | **10** | **14.9 and 1.7** |

So 16 s would leave 1.1 s for all that Towline does, and the start alone takes more than twice that. [Two moves are out of reach](transfer-planner.md#the-last-member).

## The start

It is the largest loss that is Towline's own. Its parts follow each other, though few depend on each other. These are from one traced submission of a batch script, on a loaded machine.

| Part | Seconds | What would remove it; none is built |
|---|---|---|
| The command's imports | 0.4 | |
| Examining the job, of which the survey of 4,900 directories is 0.5 | 0.9 | Uploading the software while the survey runs |
| Two calls to the coordinator, with the first dial | 0.2 | Dialling meanwhile |
| Upload and second copy. 26 MB cross the link, which is busy for nearly all of the copy | 1.0 | |
| The queue, and the proxy's start of 0.3 to 0.7 s | 1.1 to 1.6 | Requesting pilots when the upload begins would hide 1.0 s. Paid workers would then idle through a large upload, or one that fails. |
| Launch and first step at a site that holds the inputs | 0.9 | |
| The same at the third site, which reads through to another | 1.6 | Copying the inputs there while its pilots queue |

Together these would gain about 2.3 s, which meets neither target. The two largest change what the coordinator does before a job exists, or which sites hold its data, and were left for that reason.

## Tried

| Change | Result |
|---|---|
| The client imports the modules that examine a job only when it submits, and `run` starts its daemons before that | Kept. By itself, in six alternating runs on 32 idle cores, `short_jobs hello` fell from 1.29 s (1.19 to 1.37) to 1.14 (1.09 to 1.20). That still misses 1 s. `run` imports 500 modules first instead of 627, in 0.19 s instead of 0.27 (the best of seven for each module, loaded). `wait` and `status` never import the rest. The ensemble gains nothing. |
| The survey caches the hashes of names, and drops its generators | Dropped: 0.28 core-s against 0.29. The profiler had made those calls look like a third of it. |

## Seen, and left

- A successor starts about 3.3 s before the copy ends, and ages meanwhile. That shortens each stay by 6%. It saves no move here, but would on a longer run.
- A cold pilot spends 0.15 s on the bundle and 0.18 s on restoring the script's shell.
- The empty move was not worked on. It still needs [a second way to copy](early-launches.md#a-short-notice).
