# Knowing that old ranks are dead

**Problem.** A new epoch may start only when the old one's ranks are dead or their leases have run out. With the default lease
that is up to 20 s on every unwarned kill, during which the rest of the gang holds its slots idle. The queue's word is no proof:
the storm trace has pilots that run on for 20 minutes after it.

| Evidence | Verdict |
|---|---|
| The queue lists the pilot as ended | Ends the pilot, but proves nothing. |
| The proxy's connection closes | A proxy closes it itself after a missed renewal, and so does a firewall that drops idle state. |
| A last message from a watcher process on the node | The queue's SIGKILL takes the watcher too. |
| A connection to the proxy's own port is refused | The first design. A firewall that rejects gives the same `ECONNREFUSED`. Believing only a port that had been seen to accept left a rule added later, and the job would then run split for up to a lease. |
| A refusal, with a control: another port of that node answers | Nothing of ours outlives the kill to answer, and rules are often per port. |
| A secret that the kernel holds back until the socket closes | `TCP_CORK` lets go after 200 ms, and a closed window opens at the reader's will. Not built. |
| A FIN on a connection that the proxy never closes | Firewalls reset; they do not send FIN. But a relay that ends TCP does, when it restarts. |
| The same, with each segment signed by the kernels (chosen) | `TCP_MD5SIG` needs no privilege, and can be set on an open connection, with a key from its handshake. The agent's kernel drops any FIN or reset that the node's did not make. |

Details that the proof needs:

- A proxy that lets go on purpose sends a byte first, and one that is shutting down keeps the descriptor until it exits.
- An empty read is not a FIN: it also follows an error that the event loop has taken. The agent asks for the state `CLOSE_WAIT`.
- The proxy answers only a byte that was sent after the signing began. Otherwise an unsigned FIN could already be in the queue.
- Revoking a credential shuts sockets down, which would have looked like a death. Lifelines are exempt.

It fails towards waiting: through NAT or a relay the signatures never match, no lifeline is tied, and a kill costs a lease. What is lost against
the probe is a proof for a proxy that died while no agent was tied to it. The test uses real `nft` rules of both kinds.

**Result** (real processes in the lab, `benchmarks/agent.py`, busy machines, two runs each): from an unwarned kill to running again took
0.28 and 0.32 s with the probe, and 0.37 s twice with the lifeline, on another day. When the node vanishes, so that the lease must be waited out, it took 18.9 s.

# A launch that nobody takes

Orders are repeated until a report shows their effect, so a launch that was dropped every time left its job `starting` for ever. A limit
on the whole start cannot work, since a restore of 131 GB may take as long as it likes. What can be timed is the acknowledgement, and a
proxy already lists its incarnations in each renewal. The agent knows which node is deaf, so it gives that pilot up first; otherwise the job
would be placed there again. The coordinator's later limit covers an agent that never passes the launch on, as when its disk hangs.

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
