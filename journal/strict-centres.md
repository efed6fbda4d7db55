# Centres with no open port, and no daemons on their login nodes

The old advice was `ssh -L` by hand, and a 30-day job on a fixed node. Nothing kept the first up, and Kestrel allows 12 hours.

## Addresses stay, and become names

A store's address is in the list of servers, whose fingerprint decides whether data may be called lost. An agent's decides whether the coordinator admits it.
Rewriting the deployment at each change of host would have stirred all that up twice a day. But only the last hop of a connection ever uses an address, and that hop
is made at the site. So the addresses in `deployment.toml` stay, and `Network` looks them up in the site's home. The coordinator, the stores and the proxies did not change.
Ports are the kernel's choice, since two jobs may share a node. A port may be used again, so the caller checks who has answered.

## The chain

To a provider, a daemons' job is a pilot with another name and program. That gave set-up lines, PBS, the shortening of a job that is too long, and a failed job's last words for nothing.

| Option (only the last was built) | Why not |
|---|---|
| A standby job that always runs | Twice the cost where nodes are not shared, and it needs a failure detector |
| One successor, behind `afterany` | No overlap: the site is down for a queue wait |
| One successor, with `afterany:ID?after:ID+MINUTES` | Slurm 20.02 and later only |
| **A timed successor, and a spare behind `afterany`. The newest job always takes over** | A frozen node is replaced only by the timed job, by the queue giving the node up, or by `towline up` |

## One store server for a path

| Guard | Fails when |
|---|---|
| A lease in a file | The old server is frozen between its check and its write |
| A file lock alone, which SQLite already takes | Lustre has `localflock`, or NFS 4 takes the lock from a client that is cut off |
| The queue's word | Slurm says `NODE_FAIL` of a node that is only cut off from its controller |
| Renaming the path | Descriptors that are open go on working |
| **The old job's own mark, written after it has reaped its servers. Or else both: its host refuses a port that all its daemons inherit, and a lock that they inherit is free** | Never wrongly, unless a firewall refuses and locks fail together. But a node that stays off gives no proof, so a person must vouch for it |

Gateways and the agent need no such proof, and start at once. The agent counts as having a standby, so it assumes that another held a full lease.

## ssh

| Option (only the last was built) | Why not |
|---|---|
| `-L` and `-R` on TCP ports | Ports that every user of either login node can take or dial. `-R` binds loopback, which compute nodes do not reach |
| `-D` | An open SOCKS port into the centre |
| `-W` for each connection | Hundreds of processes |
| Our own multiplexer on ssh's stdin | Works where forwarding is forbidden, but it is a busy daemon on the login node, which is what such centres end |
| **`-O forward` to private Unix sockets, and spare connections for the way back** | Needs `AllowTcpForwarding` |

`ServerAliveInterval` does not apply to a user's master, and does not notice a frozen ssh. So a shell loop at the far end answers twice a second, with the newest turn's record.
It finds the site's home by a link that `up` leaves in the account, so nothing has to be configured. If the login node ends that shell, only the shell is started again.

All of a site's traffic, even to third sites, passes the site that runs ssh. Logging in from every site would need a person at each.

## Measured

Real processes, Slurm and sshd on one loaded machine, with `lease_s` 20 and a job that spans both sites. From the logs of `tests/site/test_slurm_strict_centres.py`:

| From a new job's turn until | First version | Now |
|---|---|---|
| Its store serves | 0.13 s | 0.12 s |
| Its agent has joined the coordinator through ssh | 10.8 s | 1.3 s |

The wrong guess: leaving open connections on the old gateways looked gentle. But the spare connections were among them, so the new gateways could call nobody until the old job had gone.
They are now ended as soon as the new forwards stand. The job's history shows no pause at a change of host. It shows one when ssh hangs, if the job spans that link.

Not tried: PBS, NFS and Lustre, and a real one-time code, for which a server that refuses all new logins stood in.

## Together with `add-site`

One run of each, with the tests' sshd and Slurm, whose compute nodes have no way out of their site. None of this has a test yet.

| Options | Result |
|---|---|
| `--via` | It works: the site is added, edited, upgraded, and switched to `daemons = "batch"` by `apply`, and `doctor --no-pilot` passes. |
| `--daemons batch` | It exits 1 but keeps the site, since only the login node's route is checked. The restarted coordinator then waits for that site's store, and an upgrade stops half way. |
| Both | `add-site` had not returned after nine minutes. The cause is not known; `doctor` waits ten for its test pilot. |

Suspected by a model that read the code, and not reproduced: no lock on a store's own path backs up the hand-over.
