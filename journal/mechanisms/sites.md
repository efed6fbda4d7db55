# How the agent handles queues

## Slurm

```toml
[sites.kestrel.provider]
kind = "slurm"
account = "ocean"
partition = "compute"
qos = "normal"
options = ["--exclusive", "--constraint=milan"]
setup = ["module load netcdf-fortran"]
```

A pilot asks for `slots_per_node` whole cores on each node, and for `memory_per_node_bytes` if that is set. Otherwise it learns how
much memory it was given. `options` go to `sbatch` after Towline's own, and so override them: `--threads-per-core=2` puts a rank on
each hardware thread, and `--clusters` applies to every command. Pilots are never requeued, and their deadline comes from `squeue`. The
daemons may themselves run inside a Slurm job.

`kill_after_term_s` is Slurm's `KillWait`, and `notice_s` the `GraceTime` of the partition or, with `preempt/qos`, of the QOS. The grace begins with SIGTERM, which needs
`notice_signal = "TERM"`, unless the cluster has `preempt_send_user_signal`. Run on the login node, `towline init` reads all these
from the default partition. `towline doctor` compares the settings with the partition that the site uses, from any host. A suspended pilot
counts as preempted, and is cancelled. A node on which the proxy fails at its start is [excluded from new pilots](sick-nodes.md) for a while.

| Slurm keeps a pilot pending because | Towline |
|---|---|
| It is longer than the partition, QOS or account allows, in time or in core-minutes | Shortens it in place, to the partition's limit or by half, and asks for no longer a time for a day. |
| It needs more than is left of the account's allocation | Halves it, down to ten minutes, and asks for no longer a time for an hour. |
| It would reach into a maintenance, or beyond its reservation | Lets Slurm shorten it, down to an hour. |
| It is wider than allowed, or over the user's limit while none of their jobs runs | Cancels it, and asks for narrower ones. |
| One of several partitions rules it out | Lets it wait for the others. |
| Its account, QOS, reservation or constraints can never be met | Cancels it, and shows the reason in `towline sites`. |

The partition's two limits and the maintenance are tested against Slurm, and a QOS's three and an account's allocation were tried by hand. The others go by the reasons in its manual.
A pilot that `sbatch` or `qsub` refuses for its length is halved until it is accepted, and that length is kept for a day.

## PBS

```toml
[sites.marlin.provider]
kind = "pbs"
account = "ocean"
queue = "workq"
chunk = "model=rome"  # added to each node's resources in `select`
options = ["-l", "place=scatter:excl"]
```

Each node runs the set-up lines itself, under `pbsdsh`. Set `kill_after_term_s` to the queue's `kill_delay`. Where a preemption
sends SIGTERM and then waits, set `notice_s` to that wait and `notice_signal = "TERM"`. Where it suspends, the pilot is cancelled, and its
jobs resume from their last periodic checkpoint. A pilot that PBS marks "Can Never Run" is cancelled, and `towline sites` shows why.
PBS may shorten one that would reach into a dedicated time, down to an hour.

## EC2 Spot

```toml
[sites.pool]
kind = "on_demand"
slots_per_node = 64
node_limit = 8
notice_s = 115
budget_slot_hours = 1000

[sites.pool.provider]
kind = "ec2"
region = "us-east-1"
image = "ami-0123456789abcdef0"
instance_types = ["c6a.32xlarge", "m6a.32xlarge"]
subnets = ["subnet-0a", "subnet-0b"]
security_groups = ["sg-0c"]
python = "/opt/towline/bin/python"
```

The site's agent, gateways and store run on one small instance that stays up. Its role needs `ec2:RunInstances`, `CreateTags`,
`DescribeInstances`, `DescribeImages` and `TerminateInstances`. The security group must let workers and that instance reach each other.

| Key | Default | Meaning |
|---|---|---|
| `image` | | Linux with cloud-init, bash and `setpriv`. Towline is installed in it, or by `setup`, which runs as root. |
| `instance_types`, `subnets` | | Each pair is tried in order until EC2 has capacity. One that refuses, or whose worker ends before it has come up, is tried last for 15 minutes. |
| `user` | `nobody` | Runs the proxy and the ranks. |
| `disk_gb`, `max_price`, `key_name` | EC2's | The root volume's size, dollars an hour, and an SSH key. |
| `halt` | `shutdown -h now` | How a worker ends itself. The instance then terminates. |
| `handover_port` | 7399 | Where a new worker waits for its credential. |
| `endpoint_url`, `metadata_url` | Amazon's | |

A worker ends itself when it is released, when its set-up fails or lasts over `orphan_s`, and when it has had no agent for
`orphan_s`. Its user data holds its set-up lines and `deployment.toml`, without the other sites' providers. It holds no credential: the agent
brings that to the worker's private address, over TLS.

## When a queue misbehaves

| Event | The agent |
|---|---|
| A submission times out | Looks for the pilot by name in two polls before it submits again. |
| Polls fail, or leave out a running pilot | Reports it, and ends nothing while the pilot's proxies answer. |
| A queued pilot vanishes | Takes it as lost after two polls. |
| The queue lists none of our pilots | Waits `patience_s` before it replaces one, and twice as long each time. |
| Submissions are refused, or pilots end as soon as they start | Pauses, twice as long each time up to `patience_s`, and reports the queue's words or the pilot's last output. |
| The queue calls a pilot ended | Starts its jobs again only once its nodes' lifelines have ended, or their leases have run out. |
| A proxy falls silent | Ends the pilot when the queue or its [lifeline](../../docs/promises.md#when-the-control-plane-fails) explains that, and otherwise after `patience_s`. A job with little unsaved work [restarts after a lease](scheduling.md#where). |
| Its own disk is full | Goes on, and says so in `towline sites`. |

## Standby agents

List a second agent on another host that can reach the queue. It copies the acting agent's state, and takes over when that one stops
answering. Pilots outlive their agent, so a takeover or a restart stops no job, even with an empty disk. An agent's state is
`agent.json` in its `path`.

At a site with a budget or a price, each pilot touches a file in `logs/seen-SITE/` of the home, so that one which ends while no agent runs is billed to within
`lease_s`. Any other pilot, and an EC2 worker, is billed for up to `orphan_s` after its agent stopped.
