# The proxy

A proxy runs on each node of a pilot. It starts the node's ranks, carries their messages, serves their files, takes their
images and keeps their output. It can hold ranks of several jobs at once.

Providers start it, as `python -m towline.pilot`. It listens on one free port, by default at the address that routes to its agent.
A job with other nodes at the site opens one more there, for [the sockets between ranks](messages.md#paths).

## Its life

| Event | What the proxy does |
|---|---|
| Start | Joins the site's acting agent. Removes the directories of this account's dead proxies on the node. |
| The agent goes away | Tries all of the site's agents until one acts. Ranks pause when their lease ends, and go on when it is renewed. |
| No agent for `timing.orphan_s` | [Saves its jobs](sick-nodes.md#when-no-order-can-come) shortly before, kills their ranks and exits, so that the pilot ends. |
| The site's budget ends, by the agent's last word | The same. An agent that is there has released it by then. |
| SIGTERM | Tells the agent that it will be killed in the site's `kill_after_term_s`, and works on. |
| SIGUSR1 | The same, with the site's `notice_s`. |
| Release by the agent, or SIGINT | Kills its ranks, removes its directories and exits. |

Sockets and shared pages live under `/dev/shm/towline-UID/`. Working directories and output live under
`NODE_PATH/towline-UID/`, where environment variables in the site's `node_path` are expanded on the node. `node_path` may be on a
shared file system: a proxy removes only what was left on its own host, through the same mount or before the last boot.

## The lead

The first node of an incarnation leads it. It starts the ranks once all nodes are ready and leased, runs the cuts, and stores the final output.
Its calls and the nodes' health follow a tree, with a subtree for each site and 16 children a node. A broken call is repeated. The loss of any node ends the
incarnation, so none needs a successor. A restoring node reads only the manifests of the nodes that had its ranks.

A cut names the file data, libraries and output that earlier cuts stored, without storing them again. If an earlier cut is stuck,
lost, failed or at another site, the next one stores everything, so a store server that stays down costs no restart. The final output, a cut that
stays at its site and one after which the ranks stop first ask the stores for what they would name, and are taken again whole if any of it is out of reach.

On a [cancel](../../docs/promises.md#cancelling), each node parks its processes for at most 2 s, kills them, and stores the files and output
as it would after an exit. A cut for a move breaks off a periodic one that is still being written.

At 10, 45, 90 and 240 s after a step starts, the lead takes a trial cut that stores nothing. A job that cannot be cut fails
there, with the cause and the remedy. An obstacle that may pass, such as an open socket, fails it once it has stayed for a minute.

## Steps

The incarnation owns the slots, the lease and the directory. A *step* owns its command, placement, MPI world, stdin, output and exit status
(`protocol/steps.py`). The lead runs the *planned* steps in turn, and any that [a script launches](../../docs/batch-scripts.md) meanwhile.

| Planned step | Runs |
|---|---|
| `before` | One shell, on the lead's node. |
| The ranks, or the batch script | The programs on all slots, or the script on the lead's node. Then the success check, if there is one: see [jobs](jobs.md). |
| `after` | One shell, on the lead's node, and only if all went well. |

A launched step is placed on the job's slots, and not on nodes, so its placement holds through a move. It starts on all of its nodes between two cuts, and
ends likewise. Its launcher is a stand-in that asks the lead one question at a time, and cannot be parked before the answer. So a cut finds each request, and each
byte of input and output, either in the stand-in's image or in the lead's records.

The lead reports each *boundary*, where a step is about to start and no slot is in use, with the memory that a cut would then hold. An order for a cut may ask to
wait for one, and then holds that step's start. A boundary that comes at least a second, and 50 round trips, after the last such one waits up to a lease for the
[scheduler's answer](scheduling.md#scripts-of-legs). With [`--checkpoint files`](../../docs/legs.md) every order does, each boundary waits up to a lease for an order, and there are no trial cuts.

## A move

Once the scheduler knows where a moving job will go, the coordinator sends those nodes an *early launch*.

| While | The next nodes |
|---|---|
| The old ranks are parked | Unpack the job's software, start their routers, and connect to each other. |
| The cut is written | [Fetch its chunks](storage.md#packs) for their site, and keep them in memory: up to an eighth of the node's memory or 4 GiB, for 30 s. |
| It is copied | Restore the ranks, and fill each page when its chunk has arrived. |
| It counts, and the next epoch is stored | Get the launch, which takes the ranks over and releases them. |

An early launch has no epoch in the records, so it gets no lease, and its ranks stay parked. A launch takes it over only if the epoch,
the nodes and the checkpoint are the same. It uses only free slots. A node gives it up when it is called off, when another launch needs
the slots, or after `3 × lease_s` with no word of it, as after a failover. The job then restores in the ordinary way.

A small copy over a long link is mostly TCP's slow start. So the lead sends a first cut eight round trips before it parks the ranks, if that is
longer than both the copy and 0.25 s, and the pilot has time left. The move then carries only what has changed.

The proxy's log has a line for each cut and each start, with the time at which each step ended.

## What a rank gets

| | |
|---|---|
| From the pilot's environment | `PATH` and `LD_LIBRARY_PATH`, after the submitter's. With `--software site`, also `HOME`, `USER`, `LOGNAME` and `PYTHONPATH`. |
| From the job | The [submitter's variables and limits](software.md#environment-and-limits), its `--env` settings, and `TOWLINE_MEMBER` in an array. |
| `OMP_NUM_THREADS` | The job's cores per rank, unless the job sets it. |
| Library path | Towline's MPI, then the libraries that travel with the job, then `LD_LIBRARY_PATH`. |
| stdin | The job's stdin file for rank 0. Otherwise `/dev/null`. |
| stdout, stderr | Pipes. What was written after the restored checkpoint is dropped and written again. |
| Cores | Its own, if the node has enough that no other proxy of the account has claimed. It is bound to them only where the pilot's slots fill the cores that it may use. |

## Whose fault it is

| A process | Outcome |
|---|---|
| exits non-zero, crashes, calls `MPI_Abort`, or exits between `MPI_Init` and `MPI_Finalize` | The job uses a retry, or with none left fails, with the rank, the status and the last 20 lines of its stderr. Output and files so far are kept. |
| is killed by the kernel for memory, or passes the job's memory per rank | The same, as out of memory. |
| does either in a launched step | The script gets the status from its launcher. |
| ends badly on a node that the queue has warned | The pilot counts as lost, and the job restarts from its checkpoint. |
| gets SIGKILL from elsewhere, or cannot be restored | The job restarts, and fails only if that keeps happening. |
