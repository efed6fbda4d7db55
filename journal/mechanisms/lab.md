# What the lab emulates

## What is emulated

| Part | In the lab |
|---|---|
| Daemons | Each site has two gateways, two store servers, an agent and its standby. There are three coordinators over etcd if `etcd` is installed and three sites accept connections, and otherwise one. A daemon that dies is started again after 1 s. |
| Machines | Each daemon and each compute node has its own network namespace, host name, `/tmp`, `/dev/shm` and System V objects, and no administrative capability. It obeys file modes, even in root's lab. Only if Towline's software or the home is closed to root, as it can be under `sudo`, may a machine read files in spite of their modes. |
| Files | A machine sees the system's directories, the Python that Towline runs on, its own credential and its own disk. It cannot see the submitter's directory, unless that lies under `/usr`, `/opt` or `/var`. `--shared PATH` shows a path to all, as if installed at each site. |
| Deliveries, datasets | Their paths are the host's own, at every site. Append `[datasets.NAME]` to the lab's `deployment.toml` with `>>`, since its daemons do not see a file that replaces it. |
| Shared file system | The nodes of a batch site see their stores' directories, and so write packs, if its `storage_bytes_s` and `node_bytes_s` are both 2 GB/s or more. The lab limits rates only on its network, so slower sites go through the servers. |
| Routes | Only gateways, coordinators and login machines have a route to other sites. `--outbound-only SITE` drops all connections into a site. Clients enter by the gateways' Unix sockets in the home, with no delay. |
| WAN | Each link has its round trip, jitter and rate. Uplinks and nodes have their rates, and a site's store servers share `storage_bytes_s`. |
| Queues | Waits, limits, preemptions, bursts and crashes follow the trace's seed, with the simulator's draws. As Slurm does, a batch queue signals every process of a pilot: SIGUSR1 as a notice, SIGTERM, then SIGKILL. A pool's notice reaches only the proxy. |
| Time-outs | The lease and the others in `[timing]` shrink with the shortest life of a pilot, down to a lease of 3 s. |

All machines share one kernel, CPU and page cache. So only `coordinator_crash` loses unsynced writes, and the walls between machines
catch mistakes but would not stop a hostile program.

## Faults

A fault lasts for `--for DURATION`, or until `lab heal`. Faults may overlap. The first group can also be listed in a trace.

| Kind | Options | Effect |
|---|---|---|
| `coordinator_crash` | | The leader's machine loses power, etcd member included, half a second after the call. What it wrote in that time and did not sync is lost. `lab-events.jsonl` names those files, or has `null` where seccomp listeners are not allowed. |
| `gateway_crash` | `--site` | One gateway is killed. |
| `slow_gateway` | `--site --factor` | One gateway is capped at that share of a node's rate, or of the uplink's if that is less. |
| `site_cut_off` | `--site` | No packet passes between it and other sites, and no new client enters by it. A client that is connected through it counts as being there. |
| `link_cut` | `--from --to [--one-way]` | Packets on that link are lost. |
| `freeze_pilots` | A pilot | SIGSTOP, and SIGCONT at the end. |
| `queue_down` | `--site` | Every call to the queue fails. |
| `storage_full` | `--site` | Every write by its store servers fails. |
| `storage_lost` | `--site` | Its store servers are killed, and come back empty. |
| `clock_step` | `--site --offset` | Moves the wall clock of every process at the site for good, ranks and etcd included. One that starts later gets it within about a second. File times, and the kernel's own timers, keep the host's. |
| | | |
| `kill`, `freeze` | `--daemon` | SIGKILL, or SIGSTOP. |
| `lose_host` | `--daemon` | It is killed, and its peers get no reset, as when a host loses power. |
| `wipe`, `rewind` | `--daemon` | It is killed, and comes back with an empty disk, or with the one that `copy_disk` saved. |
| `disk_full` | `--daemon` | Its writes fail. |
| `disk_unreadable` | `--daemon` | Its reads fail with EIO, and nothing is damaged. This does not reach etcd's own reads. |
| `disk_slow` | `--daemon`, `--factor` | Its disk does that share of 10,000 operations a second, of which a sync takes four. |
| `disk_hung` | `--daemon` | It answers, but its syncs do not return. This does not reach etcd's own. |
| `disk_damaged` | `--daemon` | It is killed, and bits flip in half of its files, whose sizes and times stay. |
| `expire_pilot`, `preempt_pilot` | A pilot | Its wall limit, or its notice, comes now. |
| `kill_pilot` | A pilot | SIGKILL, unwarned. Its nodes stay up. |
| `crash_pilot` | A pilot | Its nodes vanish. |
| `isolate_pilot` | A pilot | Its nodes lose the network, and run on. |
| `outlive_kill` | A pilot, `--for` | The queue lists it as ended. Its processes run on, and reach everything but their agent. |
| `node_disk_full` | A node | Every write of its proxy to a file fails, as on a full or read-only disk. |
| `node_no_store` | A node | It reaches its agent and other nodes, but no store server or gateway. |
| `node_slow` | A node, `--factor` | Its ranks run for that share of each 20 ms. A longer sleep is not slowed. |
| `rank_stopped` | A node | One of its ranks gets SIGSTOP. |
| `queue_hides` | `--site` | The queue lists no pilot. |
| `submit_times_out` | `--site` | The queue accepts each request, and then reports a failure. |

Name a pilot with `--pilot ID`, or pick at random with `--site` and `--pilots COUNT`. Name a node with `--node HOST`, or else it is one of that pilot's. Its fault stays with the machine in later pilots. Daemons have names such as `store-marlin-1`.

## In the home directory

| Path | Holds |
|---|---|
| `logs/NAME.log`, `logs/pilots-SITE.log` | Each daemon's log, and the proxies'. |
| `logs/lab-events.jsonl` | What the lab did: each pilot queued, started, signalled and ended, each fault, each daemon's exit. |
| `sites/SITE/NAME/` | Each daemon's disk. |
