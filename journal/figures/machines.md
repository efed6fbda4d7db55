# On separate machines

Tier: real processes. [testing.md](../../docs/testing.md#on-separate-machines) describes the set-up. Each of three sites had four virtual machines of 2 cores
(AMD EPYC): a host, a host that was also a node, and two nodes. Nodes had 4 slots and started their own pilots, so no real queue took part. Round trips
were 16, 24 and 30 ms, through software tunnels that use the machines' own cores. The lease was 5 s. Each case ran once.

In each case all hosts lost power four times, which kills every process and drops whatever was not fsynced. One site came back once with older disks and
once with empty ones; it was the lone coordinator's. The other nodes lost power once. A site was cut off, one was frozen, and one was cut off one way.

| `python -m benchmarks.machines users HOME DIR --seconds 280 --users 2 --hasty 3` | Three coordinators: `--seed 9103` | A lone one: `--seed 9104` | `--seed 9103` after the fix |
|---|---|---|---|
| Commit | `9c2ae3c` | `9c2ae3c` | `6871acb` |
| Kills, freezes, queue signals and clock steps on single machines | 42 | 52 | 45 |
| Jobs completed; ranks restored | 139; 207 | 133; 165 | 141; 305 |
| Messages judged; checkpoints read from disk | 109,655; 160 | 118,248; 202 | 116,622; 223 |
| Packs on the hosts' disks, summed over their restarts; those that nodes had written | 285; 159 | 391; 232 | 319; 224 |
| Credentials revoked | 19 | 21 | 20 |
| The closest that all hosts' power loss came after an acknowledgement; a checkpoint; an output | 1.5; 0.47; 0.27 s | 1.2; 0.10; 0.52 s | 0.38; 0.32; 0.34 s |
| Reports | **1** | **2** | 0 |

| Report | Cause | State |
|---|---|---|
| In each case at `9c2ae3c`, an Open MPI job failed in `MPI_Init` after a restore. That breaks promise 1. | `dlopen` took a plug-in for a library that had had the same inode number on the old node. | Fixed in `6871acb`. |
| With seed 9104, a person was still served 56 s after `revoke`. | It ran while all hosts had no power. It named every daemon as not told, and exited with 1. No daemon had the list, so none could pass it on. | As [security.md](../../docs/security.md#revoking-a-credential) says, the admin must then run `towline revoke` with no name. That came in `a1efd9e`, and no campaign has used it. |
