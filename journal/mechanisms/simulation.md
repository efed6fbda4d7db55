# The deterministic simulation

It runs Towline's daemons in one process, on a simulated clock, network and disk, under random faults. A seed fixes the
deployment, the jobs, the faults and every delay, so any failure can be replayed. For the scheduler's simulator, see
[traces.md](traces.md).

```sh
python -m tests.simulation --seeds 400 --processes 4   # prints each seed that breaks a promise; exits 1 if any does
python -m tests.simulation --first 400 --seeds 400     # the next ones
python -m tests.simulation --events 4                  # each job is also sent four signals and puts
python -m tests.simulation --carry                     # nodes offer to fetch every copy to their site
python -m tests.simulation --replay 17                 # one seed's faults and logs, and the traceback
```

A seed belongs to one version of the code, since any change moves the draws that follow it. The test suite runs 200 seeds.
[The page of its figures](../figures/simulation.md) has the long run.

## What is real

Each daemon has an event loop and a drifting clock of its own. `tests/simulation/seams.py` lists all that is replaced inside them.

| Part | Real | Simulated |
|---|---|---|
| Coordinator | The replica, the leader's commit loop, the state, the archive, standbys' tables and the scheduler; a lone one's mirrors | etcd and SQLite: one store that elects whom it likes |
| Agent | The acting agent, its leases and its pilots | The batch queue, the lifeline's signatures, and the choice of which agent acts |
| Proxy | Its uplink and leases, the lead, each node's part of an incarnation, every step of a cut, and the verdict on a rank | The ranks, with their messages, files, stdout and images |
| Store | Clients, servers, fences, copies, collection, packs, and the SQLite index | The disk, and the framing on the wire. |
| Network | Channels, calls and the search for the leader | TCP. Gateways and handshakes show only as delays and broken connections. |

So it does not test promise 3, process images, the working directory or etcd. [Tests with real processes](testing.md) do.

The ranks form a ring. In each step a rank passes on its value, mixes in its neighbour's, and appends the result to its file and its
stdout. Some jobs have `before` and `after` steps, are saved only between steps, fail, or are cancelled. A job that moves has its next
ranks filled early, by the real proxy. Images have pages that seldom change, and a cut names those that an earlier cut has written.

## Faults

A seed has one to three sites, one or three coordinators and up to six jobs. Faults strike for 100 simulated seconds, at random
times and, in two seeds of three, also within moments of a commit, a step of a cut, a restore or a sweep.

| Victim | Faults |
|---|---|
| Coordinator | Crash, freeze, a needless election, a step of the wall clock. Its disk fails with EIO. A lone one has a bit of a record flipped, or comes back with an older or empty disk. |
| Agent | Crash, with an older, empty or damaged disk. A disk that is full or fails with EIO. A freeze, after which it acts beside its standby. |
| Pilot | Expiry, preemption, a node's crash, and a pilot that outlives its kill. The queue is down. A site is drained for a while. |
| Node | It freezes, or only its proxy does. It is unplugged. Its disk hangs, it cannot fork, or it runs at half speed. A rank is killed or suspended, or gets the queue's signal. |
| Store | A server crashes, loses power or freezes, or its disk hangs. A site's storage is down, full, empty, damaged openly or silently, or fails its reads with EIO, those of the index too. A server's stored terms and epochs are damaged. |
| Job | It is held for a while. |
| Network | A site is cut off, once or again and again, a link fails one way or both, or connections keep breaking. |

## What is checked

| When | It is a breach if |
|---|---|
| An event changes a job | It takes a step that the states do not allow, or leaves a record that contradicts itself. The leader's checks on a job run in a random order. |
| A commit | An end or a checkpoint is undone. Something counts while it is not whole at two sites, or is of an older epoch. A gang is placed in part, skips a checkpoint, or follows one that still has a lease. A copy is struck off at a site where no fault has destroyed a chunk of it. |
| A cut is reported | An image is missing, lacks a page, or is of a failed rank. A message that was sent is neither received nor in flight. A file or stdout disagrees with memory. Its parts are of different instants, or lie at a site that it does not name. |
| Ranks start | A node is not ready, or has no lease. Their memory, messages, files or stdout differ from the checkpoint that counts. |
| A lease, or a rank's step | Its epoch is not the newest, or another gang of the job has a lease or has run since. |
| A store answers or deletes | It serves an older term or epoch than it has before, or deletes what counts or is being restored. |
| A user is answered | A key makes two jobs, a job is denied or goes backwards, or the answer is not stored. |
| A job gets a signal or a put | Its ranks are not parked, an earlier incarnation had it at another step, or the output lacks it. |
| A daemon logs an exception | Always. |
| 3,000 s after the last fault | A job has not ended, has other output than an undisturbed run, or used a retry for no fault of its own. A copy is not rebuilt, or garbage or a pilot is left. |

Data is excused only where a fault destroyed it. `tests/coordinator/test_broken_simulated_builds.py` breaks one rule at a time in the
real code, and requires the checker to say so.

## Changing simulated code

- A new system call needs a stand-in in `seams.py`. A new method that a node's incarnation calls on its parts needs one in
  `pilot/contracts.py` or `rank_processes.py`.
- Do not iterate over a set of objects, which is ordered by address. Sets of tasks and futures are safe. A test replays seeds under
  another allocator, and the command fixes `PYTHONHASHSEED`.
- Stage a bug that a seed finds with `tests/support/scene.py`, in `tests/coordinator/test_simulation_finds.py`.
