# Leaving a slow node, and a site that flaps

## A slow node

On a node ten times slower, 40 s of work took 404 s beside a spare node. Finding the node that others wait for is easy. The hard part is that many programs have such a node by design.

| Option | Why not, or why |
|---|---|
| The proxy times a fixed loop | It finds a throttled clock, but not slow memory or a stray process on a rank's core. |
| The node whose ranks wait least | That is the rank with the sea ice, in every run. |
| The job's pace against its past | Any dearer phase of the program would move it. |
| **The node's time for each exchange has risen, and that of the other nodes has not** | Chosen. The others' unchanged cost shows that the reference is of the same phase, so any past measurement or sibling may serve. |

Exchanges are counted, and not bytes: reading every rank's bytes for every peer costs as much as the job is wide.

A program whose ranks on one node get steadily more work looks exactly the same. So the move is a trial, and a job that is no faster afterwards is never moved for its pace again.
The job runs on until other slots are free, since half speed beats hours in a queue.

Two wrong guesses showed in the simulation. Keeping only the first measurement of each pace kept the shortest and noisiest, and a job of three nodes was never moved. And a sibling could clear a node only once it had been steady for four
measurements, so the first of two that grew uneven together was moved.

In the lab, a node at half speed cost a job 31 s.

## A site that flaps

Each return began the wait afresh, so with outages of 70 s in every 78 a job stood still for 214 s of 312. Outages are now added up. With 60 s in every 66 the job stood still for 42 and 21 s, and redid 22 s elsewhere.

One outage adds at most two thirds of `patience_s`. Otherwise a blip after one long outage would restart every job at once. The sum wears off at a third of real time, so a site that is away for less than a quarter of the time never flaps.
Closing such a site altogether lost by reasoning: where nothing else has room, a third of a site is better than none.

## Two false alarms that other seeds showed

One dear step of output in four measurements raised a node's mean cost by 1.6 times. It must now also be that dear in three of the four. Taking the median in place of the mean
lost: two other cases of a program's own imbalance were then moved, in one seed each. And a sibling cleared a node only if it cost about the same, so one noisy measurement that was dearer still
cleared nothing. Now any sibling that costs no less does.
