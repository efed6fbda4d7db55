# What a copy costs its servers

**Problem.** A copy cost each of its two servers 1.5 to 2.3 core-s/GB, and one pair carried 5 to 6 Gbit/s. The second site made a file for each chunk, and S3 took
a request for each.

## The profile

On an 8-core virtual machine, hashing, sealing, TCP and the disk together need about 0.7 core-s/GB at either end. `perf` put 28% of the sender's time and 35% of the
receiver's in going to sleep and waking, and 16 to 17% in Python. The count that mattered was context switches: 50 at the sender and 80 at the receiver for each 4 MiB.
Each request went from the event loop to a thread and back five or six times, and each call that lets go of the interpreter's lock may have to sleep to get it back.

## What was tried

Core-seconds a GB and switches for each chunk, for the sender and the receiver. These hosts' speed changed by a third from minute to minute, so the switches are the better guide.

| Design | Core-s/GB | Switches | Kept |
|---|---|---|---|
| A request, a file and a commit for each chunk | 1.5; 1.55 | 50; 79 | For copies under 8 MiB |
| Packs, and up to 8 chunks a request, with a second thread reading ahead | 1.2 to 1.4; 0.75 to 0.9 | 33; 19 to 25 | |
| **One thread reads and sends** | 1.0 to 1.4; 0.65 to 0.85 | 19; 20 | Yes |
| And frames of 2 MiB | 1.3; 0.8 | 18; 16 | No: it changes the wire, for nothing that could be measured |
| And 16 chunks a request | 1.0 to 1.2; 0.7 to 0.8 | 6 to 13; 10 to 22 | No: the window then allows two streams, and the rate fell |
| A window of 0.2 or 0.3 s, so more streams | 1.4 to 1.9; 0.9 to 1.1 | 32 to 50; 26 to 36 | No |
| `fallocate` for a pack | No change | | No |
| Two or three server processes on the host | 1.5 to 2.3; 1.0 to 1.7 | | It is a matter of configuration. It added a tenth to the rate |

For cuts that go through the servers, joining a node's waiting messages gave 1.6 to 2.2 core-s/GB with six requests of four, and 1.1 to 1.6 with three of eight. Reads went from
1.8 to between 0.9 and 1.2 in the same way.

C for the loop was not built. AES-GCM and BLAKE3 already run without the lock, and neither library can be called from C here, so it would need two new dependencies to save at most
the distance to the bare copy.

## Decisions

| Question | Chosen, and why |
|---|---|
| When do a pack's chunks enter the index? | When it is finished, with its table. Indexing a growing file would have made chunks count that a lost index could not find again, and changed every chunk's stamp with each write. |
| When does a pack close? | After 0.1 s if ranks may be filled from it, after 2 s otherwise, and at once when anybody waits for one of its chunks. |
| Whose hold protects it? | Nobody's: the server knows which files it is writing. After a crash a file with no table is garbage, and one with a table is adopted, as for a node's. So collection did not change. |
| How many chunks in a request? | As many as have lately arrived in 15 ms. A slow link keeps to one, so urgent work waits no longer than before. |
| Can a node's cut through the servers be one large pack? | No. The node would have to free its memory before the pack was synced, and could not send it again. |

A test that failed once in a few runs showed a real fault: an empty chunk in an S3 pack was read with no request, so it stayed "whole" after its pack had been deleted.

## 25 Gbit/s is missed

On the 8-core machines the disk stops even a bare copy at 17 Gbit/s, and the stores reach 11. On 32 cores, with both ends on the one machine, the bare copy gave 24 to 29 and the stores 9 to 15.
A trace of bytes written every 0.1 s shows where the rest goes. Nothing arrives for the first 0.2 to 0.3 s, while manifests are copied and connections dialled, and the request size needs as long again to
grow: a fifth of a copy of 3 GB. Meanwhile the source reads 10 to 30% of the chunks a second time, to confirm them. After that the best runs held 16 to 19 Gbit/s, with half of the cores idle and the disk
busy for half to two thirds of the time. More streams doubled the context switches and gained nothing, which points at the interpreter's lock. But three server processes gained only a tenth, so the lock is not
all of it, and what else holds the steady rate was not found.
