# The deterministic simulation

**Problem.** The faults that matter fall between two messages, and a run with real processes rarely hits such a window.
100,000 seeds on a few cores allow about 0.1 s for each.

| Design | Verdict |
|---|---|
| The real asyncio daemons on a virtual event loop | Would cover the proxies too. But they start processes, map memory and use raw sockets and threads, so most of each would have to be replaced. Not built. |
| The pure states, with models around them (chosen) | The coordinator, scheduler and agents are real. A seed takes 30 to 60 ms. |

Timers fire more coarsely than in the daemons, which keeps a seed to about 2,800 steps. Each seed leaves some kinds of fault out,
and fault durations cluster around the lease and the patience. After the storm everything must finish: jobs end rightly, copies are
repaired, garbage is deleted and pilots are released. That liveness check found more than the safety invariants did.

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

## What it missed

A real spanning job lost one cut in 145 with no fault at all. The store model kept every chunk that a listed root reaches. The real
store can only learn that by reading the root's manifest, which lay at the other site, and the coordinator had listed the root with
no sites. The model had been written from the interface, and knew more than a store can.

Once the model had to find manifests as the store does, 27 of 600 seeds failed. Reading the store's code for this also showed a
second race: one site deletes a root while another is still walking it. Both are closed, and both are in the model. A model should be
as ignorant as the thing that it stands for; the models of the proxies and the queues may hide faults of the same kind.

The second miss was of the same kind. A site in the model was up or down as a whole, but a real one can lose one server that has the
only copy of a fresh chunk. Every later cut names that chunk, so none counted until the pilot ended. After a stuck or lost cut, the
nodes are now asked to write everything again, and the job restarts only if that cut too keeps failing while all stores are well. My
first version judged that at an instant, and so restarted jobs just as a long outage ended.

## The long run

The first attempt at 100,000 seeds was stopped at seed 43,149. An agent with an older disk had submitted a dead pilot again under its
old name, and the job on it read `running` for ever. With that fixed, seeds 0 to 99,999 passed at commit `0daf68e`, in 25 minutes on
five cores: 290 million steps, 1.6 million faults, 300,609 jobs, 517,538 incarnations and 302,609 terms. A review then found one of the
checker's excuses too wide (any lost copy of a manifest, where it should be the last), and it was narrowed after that run. With that and the
whole cuts above, 25,000 further seeds passed at `0a370ea`.
