# The deterministic simulation

**Problem.** The faults that matter fall between two messages, and a run with real processes rarely hits such a window.

| Design | Verdict |
|---|---|
| The pure states, with models around them (the first, up to `53c34f8`) | The coordinator, scheduler and agents are real. A seed takes 30 to 60 ms. Twice a model hid a real fault; see below. |
| Proxies and stores rewritten as pure states too | Not built. A cut is a sequence of barriers that reads best as a coroutine, and its risks lie in cancellation and repeated calls, which would have stayed in the untested driver. |
| The real asyncio daemons on virtual event loops (chosen) | A seed takes 0.7 s and 16,000 steps. No daemon had to change for it. |

I had turned the last one down because the daemons start processes, map memory and use threads, so that "most of each would have to be
replaced". That was wrong. Under twenty names are, and 120 seeds ran 94% of the 2,729 statements in the twenty modules that hold the lease,
cut, commit and collection logic. The rest is mostly live output, bad requests and disk errors. It also removed the simulation's
own copies of the leader's and the agent's drivers. What was right is the price: twelve times the processor time, so the long run
needs a few machines. The profile is flat; two thirds of the messages are the stores' walks of manifests.

Stand-ins are swapped in by identity while a host runs, rather than passed in. Passing them would have threaded a clock, a source of
tokens and five factories through every constructor for the sake of a test. A swap that no longer fits fails at once, since the
virtual loop has no sockets or threads.

Each seed leaves some kinds of fault out, and fault durations cluster around the lease and the patience. Timers of coordinators and
agents fire late, on a grid, which saves steps and is no kinder. After the storm everything must finish: jobs end rightly, copies are
repaired, garbage is deleted and pilots are released. That liveness check found more than the safety invariants did.

## Replay

Running a seed twice in one process showed nothing. Under another allocator, 3 of 40 seeds differed.

| Cause | Remedy |
|---|---|
| Sets of tasks and futures are ordered by address. | The virtual loop's own are hashed by number. |
| So are sets of channels, servers and events, and, less obviously, of `Incarnation`: msgspec mixes the address of the type into the hash. | Lists and dicts, in the product. |
| A set of site names follows `PYTHONHASHSEED`. | Sorted, and the command fixes the variable anyway. |
| A crashed host's coroutines would run their `finally` blocks whenever the collector came by, on some other host's loop. | A crash cuts the host off and then cancels its tasks to the end. Seen ahead, not met. |

## What it found

| Fault | Where |
|---|---|
| A stored cut that was dropped before its copy began got no verdict, so the scheduler waited for ever. | Coordinator |
| A job that aborted because a frozen peer had died used up a retry: the agent's `Gone` came from the expired lease, ahead of the news of the pilot. | Coordinator |
| A queue's problem stayed on record after its agent restarted, and the site got no more pilots. | Coordinator |
| A pilot that came back after it was given up was known to nobody who would release it. | Coordinator |
| A wall-clock step made queue waits read as half an hour after a failover, and 90 pilots were requested for 2 nodes. | Coordinator |
| After a failover, a site that had not yet said hello counted as silent for ever, and its jobs were restarted. | Scheduler |
| A job found on pilots that were all gone raised an exception; a site briefly over its limit got a request for -4 nodes. | Scheduler |

With the real daemons:

| Fault | Where | How often |
|---|---|---|
| A slow cut with no new bytes taught the scheduler a rate of zero, and every later plan raised. The model had always reported 1 MiB. | Scheduler | 5 of 200 seeds |
| With the coordinator away, a lead lost patience with a node that could not reach its data, and reported a failed restore. Three fail a job. | Proxy | 1 of 12,000 |
| A lone coordinator stopped an incarnation and then lost that commit with its disk. The job read `running` for ever, with no ranks. | Coordinator | 7 of 21,000 |
| At the end of a long outage of all storage, one site answered a second before the one with a job's output, and the job was run again. The model had answered all probes at one instant. | Coordinator | A staged test |
| Cuts went to a third site while the job's own was full. A later one named their chunks but not that site, which collected the only copy. A cut now reports every site that it builds on, and the next stores everything. | Proxy | 1 of 18,000; 1 of 200 once the checker asked where a cut's chunks lie |
| Two readers met the same damaged small chunk. The later one dropped it after a whole copy had taken its place. | Store | 3 of about 75,000 |

None gave a wrong result, since a cut with a missing chunk never counts and the other site keeps its copy. The stand-ins erred too: one read the memory of a dead rank, and one counted a restart set that the real
files would have refused. Both now keep to the contract of the real part.

Random seeds are poor at some broken builds. Forty did not catch a store that serves an old epoch, a cut of a failed rank, or blobs
that are not synced, so those have staged trials, and faults are now also aimed at brief steps.

## What the models missed

A real spanning job lost one cut in 145 with no fault at all. The store model kept every chunk that a listed root reaches. The real
store can only learn that by reading the root's manifest, which lay at the other site, and the coordinator had listed the root with
no sites. The model had been written from the interface, and knew more than a store can.

Once the model had to find manifests as the store does, 27 of 600 seeds failed. Reading the store's code for this also showed a
second race: one site deletes a root while another is still walking it. Both are closed, and both are in the model. A model should be
as ignorant as the thing that it stands for; those of the queues, the control store and the ranks may hide faults of the same kind.

The second miss was of the same kind. A site in the model was up or down as a whole, but a real one can lose one server that has the
only copy of a fresh chunk. Every later cut names that chunk, so none counted until the pilot ended. After a stuck or lost cut, the
nodes are now asked to write everything again, and the job restarts only if that cut too keeps failing while all stores are well. My
first version judged that at an instant, and so restarted jobs just as a long outage ended.

## The long run, with models

The first attempt at 100,000 seeds was stopped at seed 43,149. An agent with an older disk had submitted a dead pilot again under its
old name, and the job on it read `running` for ever. With that fixed, seeds 0 to 99,999 passed at commit `0daf68e`, in 25 minutes on
five cores: 290 million steps, 1.6 million faults, 300,609 jobs, 517,538 incarnations and 302,609 terms. A review then found one of the
checker's excuses too wide (any lost copy of a manifest, where it should be the last), and it was narrowed after that run. With that and the
whole cuts above, 25,000 further seeds passed at `0a370ea`.

## The long run, with the real daemons

About 39,000 seeds on earlier commits came first, and missed the fault in the store. The first attempt at 100,000 found it, and was
stopped about three quarters through. In the second, at `39fdd4e`, 99,998 passed. Seeds 36293 and 61042 ended their storm just
after a lost disk: the records were empty, so the checker saw no job that had yet to end, and then failed to find the acknowledged one.
It now waits for it. On the same commit with that change, both pass.
