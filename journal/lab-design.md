# How the lab is built

**Problem.** The lab must enforce what real sites do, run without root, leave nothing behind after any crash, and be light enough
for each test to have its own. Except where a figure is given, the losing options were weighed and not built.

| Question | Chosen | Instead of |
|---|---|---|
| Cleaning up | One process is PID 1 of a private PID namespace, and holds the network namespaces by descriptor. One SIGKILL ends everything, in 0.07 s. | A list of pids and `ip netns` names, which goes stale after a crash and needs a writable `/run`. |
| Finding a pilot's processes | Those in its machines' network namespaces. | Process groups, which ranks leave; cgroups, which need delegation; a PID namespace a node, which costs a process each and hides pids from checkers. |
| A site's LAN | A router, with one permanent neighbour on each device. | A bridge. ARP entries grow with the square of the nodes, in a table that all namespaces share and that holds 1,024 by default. |
| Cuts | Blackhole routes. | nftables: one more package, for the same effect. |
| An outbound-only site | The delay line drops inbound SYNs. | Connection tracking. |
| Hiding the submitter's directory | Hide everything but the system and Python. | Hiding named paths: the lab cannot know from where a user will submit. |
| A full disk | `RLIMIT_FSIZE` of 0 on the server. | A small tmpfs, which is memory and must be sized ahead; a read-only remount, which fails while a file is open. |
| A stepped clock | A wrapper moves Python's `time.time`. | Time namespaces do not cover the wall clock. libfaketime would have to be preloaded into every daemon, always, for a fault that may come on demand. |

Rate limits stay in the kernel (`tbf`) rather than in the delay line, because several copies of the line share a link's flows and
would have to share its budget.

**Wrong guesses.**

- A private `/dev/shm` for each node made every proxy claim the same cores. The one directory of core locks now comes from the host.
- A pilot that outlives its kill did not linger at first: its agent told it to exit, and it did. Cutting only its way to the agent
  was not enough either, since the order travels the other way. It is now cut off from the agents in both directions.
- `onlink` routes are refused in a namespace whose loopback has never been up.

**What it is bad at.** Starting a node blocks the lab's one thread for about 20 ms, so 80 initial pilots took 1.8 s to start on a
busy machine, and timers due meanwhile were late by as much.

The stepped clock is harsher than a real one, since Python and C code in one process then disagree for good. gRPC computes a deadline
with `time.time` and checks it in C, so in a soak every call from one coordinator to its etcd member failed after a step.

## A clock step and a power loss without privilege

The first `clock_step` replaced Python's `time.time`, and the first `coordinator_crash` was a SIGKILL. Neither could find what it is for: etcd or a
rank that trusts the wall clock, and a missing `fsync`.

| For the clock | Verdict |
|---|---|
| A time namespace | Has no offset for the wall clock. |
| A preloaded library | Go does not call libc, and a rank's environment is the product's to set. |
| New code in each process's vDSO, through `/proc/PID/mem` (chosen) | Reaches C, Go and Python alike, and costs nothing until a step. A running thread may be inside the five bytes that change, so such a process is stopped for the write. |

| For the power loss | Verdict |
|---|---|
| A loop device or `dm-flakey` | Needs root. |
| FUSE | Puts a file system of ours under every commit, and so into every timing. |
| Zeroing the pages that `cachestat` calls dirty | A dirty page of a log also holds synced bytes, so it would destroy what a real disk keeps. |
| A seccomp listener on `fsync`, which copies files for the last half second (chosen) | Exact for that window: the kernel might have written everything back just before it. |

Names follow a journalling file system, where any sync commits earlier renames, so a missing sync of a directory is not caught. Only coordinators
have the listener, since a store syncs too often. Stores meet a real power loss in the tests on separate machines.

The other kinds of a trace were checked against their definitions. `disk_full` limited a coordinator but not its etcd, and now limits both.
`site_cut_off` leaves a client that is already connected through that site, as if it sat there.
