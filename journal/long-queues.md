# A queue of 100,000 jobs

**Problem.** Each placement pass listed and sorted every waiting job, and so did each provisioning pass and each tick. With 30,000 waiting the p99 of a decision was 188 ms, and the coordinator answers nobody meanwhile.

| Option | Why not |
|---|---|
| Make each pass incremental | Over twenty loops go over all jobs, and the order depends on the time. Each new rule would have to keep that up. Not built. |
| Look only at each user's first N, as Slurm's backfill does | N jobs that cannot start hide those that can, and no N suits both a user who fills 20,000 nodes and 50 who share them. Not built. |
| **Keep the far end as bare submissions, in a line for each user, priority and shape** | Chosen. No pass changes, and nothing changes below 2,000 waiting jobs. |

A line is admitted from while it has under ten jobs waiting, or two if there are very many lines, or while its sites have room that no waiting job has asked for. A pass that has placed all of those starts again, so priorities and fair share see what they saw before: see [the bugs](bugs/long-queue-hides-jobs.md).

**Result.** Simulated: 20,000 nodes, 2,400 members that fit and 100,000 more of 50 users, over three hours, on a loaded machine. One run: p99 56 ms, p99.9 84 ms, and 0.8% of a core. Three decisions took 0.5 to 0.8 s. They were not
traced; garbage collection over the simulator's objects is the guess. `python -m benchmarks.scheduling scale` has the same case over four hours.

**Costs.** Within a line, a long job no longer overtakes short ones that are far ahead of it. `towline why` gives no start time to a job in the backlog. A queue of tens of thousands of different shapes gains little.
