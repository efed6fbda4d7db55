# What running it found at the edges of a centre

Most mismatches with centres' manuals had been mended by reading. Running the same cases found more.

| Case | Found | Now |
|---|---|---|
| The daemons in a real batch job, under `ulimit -v` 2 GB | Only etcd had been tried. The store could start no more threads, at 72 MB of stack and arena each, and submissions failed. | Under a limit: stacks of 1 MB, and two arenas. |
| The same | By default Slurm hands the submitter's limits to the job, and so the login node's to the ranks. | `--propagate=NONE` |
| The tutorial, on default Slurm | Its test made five edits by hand. `init` and `doctor` read the limits only on a login node, and the tutorial runs both elsewhere. | The agent reports the comparison, and the test makes only the edits that `doctor` prints. |
| A faster network that the login node is not on | Proxies took only a network on which the agent answers, so ranks stayed on the slow one. | A proxy listens on both. Nodes try the faster first, once for each incarnation, and the ranks' own sockets follow. Run only with made-up speeds on loopback addresses. |
| Polling | A fixed 30 s, where TACC asks for minutes. | It slows to 3 minutes while nothing changes. Proxies announce starts and warnings themselves, so only a pilot that dies at birth is noticed later. |

By hand, with Slurm's accounting daemon: under a QOS limit of one node the pilot was asked for again narrower, and under one on the
wall time it was halved in place. Slurm let that first half run though it was still too long, probably because the test's account was
also Slurm's own, so a second halving was not seen. Two `bindfs` views of one directory do not see each other's locks, and neither
one's sweep touched the other's directory.

We considered letting the agent apply the queue's limits by itself. The coordinator plans with its own copy of the settings, and
`node_limit` is also the user's budget, so a silent change would have surprised more than it helped.

etcd: the newest builds to be had were Debian's. All 24 tests of the replicas passed on 3.5.30, and a test upgrades a running cluster
from 3.4.23 to 3.5.16. The flag that 3.6 renames is chosen by version, from the release notes alone.

## Slurm's limit on calls

Since 23.02 a centre can limit each user's calls, and one report has 4 a minute, where an agent in doubt polls 16 times. The agent reads `SlurmctldParameters` once an hour, and polls at half of the refill rate at most.
Submissions and cancellations are not paced, since they come in bursts that the bucket is meant for. The only real Slurm at hand is 22.05, so this has met only a made-up answer of `scontrol`.
