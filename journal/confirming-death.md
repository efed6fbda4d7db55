# Knowing that old ranks are dead

**Problem.** A new epoch may start only when the old one's ranks are dead or their leases have run out. With the default lease
that is up to 20 s on every unwarned kill, during which the rest of the gang holds its slots idle. The queue's word is no proof:
the storm trace has pilots that run on for 20 minutes after it.

| Evidence | Verdict |
|---|---|
| The queue lists the pilot as ended | Ends the pilot, but proves nothing. |
| The proxy's connection closes | A proxy closes it itself after a missed renewal, and so does a firewall that drops idle state. |
| A last message from a watcher process on the node | The queue's SIGKILL takes the watcher too. |
| A connection to the proxy's own port is refused (chosen) | The node's kernel is up and says that the listener is gone. Ranks die with their proxy. |

A firewall that rejects gives the same `ECONNREFUSED`. So the agent probes each port once when its proxy joins, and believes a
refusal only from a port that it has seen accept. A rule added between the two probes would still fool it; the epoch in every
message and the fresh directory are the defence left then.

**Result** (real processes in the lab, `benchmarks/agent.py`, a busy 32-core machine, two runs each): from an unwarned kill to
running again took 0.28 and 0.32 s. When the node vanishes, so that the lease must be waited out, it took 18.9 s.

# Which agent acts

A lock in the control store would tie a site's takeover to the WAN, and a lock on a shared disk to that disk. Neither is needed
for safety: the coordinator leases to one connection per site, and an agent assumes on each new connection that another holds a full
lease. So the agents only watch each other, and a counter (`reign`) settles a tie.

Two wrong guesses, both found by freezing the acting agent, thawing it, and killing its successor at once:

- That a thawed agent could simply go on if it saw no rival. Its successor may have acted and died meanwhile. It now notices its own
  pause, stands by, and learns the site's state anew.
- That the look at the other agents which was under way during the pause meant something. It times out the moment the process thaws,
  finds nobody, and made the stale agent depose a healthy one with a higher reign.

# A queue that hides pilots, or one that loses them

Both look the same: the pilot is not listed. Replacing at once floods a queue that hides; never replacing starves a site whose pilots
die at birth. A pilot that has once been listed is lost after two misses. One that never was is replaced after a wait that doubles,
which gives at most ten submissions in half a day, and soon outlasts any real queue wait.

A pilot that the agent finds already starting was first reported as queued. The scheduler then cancelled six of a trace's seven
initial pilots as surplus requests. It is now reported when it runs.

# What Slurm really does with signals

Tried on 22.05 before the script was written. `scancel` and preemption send SIGTERM to the batch script, to `srun` and to every task.
`srun` prints "forcing job termination", yet the tasks keep all of `KillWait`. With `--signal=USR1@1` and `preempt_send_user_signal`,
USR1 came 16 s before the SIGTERM at a `GraceTime` of 10 s, and `squeue`'s time left did not shrink. The job reads COMPLETING while
its tasks still run, so that state counts as running: releasing the pilot then would throw away its last checkpoint.
