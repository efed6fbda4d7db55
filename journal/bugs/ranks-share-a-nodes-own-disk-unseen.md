# Ranks of one cell shared a file on a node's own disk, and were not kept on one node

Found by the model that built the cells, which made it: before them each rank had a host name of its own, and so wrote the file itself.

**Cause.** `TOWLINE_WRITABLE` named a folder on each node's own disk. The first rank of each host name wrote a file there, and the ranks of its cell on another node did not find it. Nothing below a named folder was judged.

**Fix.** Before its first change on a disk, a node tells the others which disk that is: the site for a file system that is known to be on the network, and otherwise the machine's boot and the device.
If another node of one of its cells has another disk there, the cells become whole. It costs one round trip for each disk and launch.

**What it costs elsewhere.** A job with a divided cell that keeps only a cache on the nodes' disks restarts once. If no site can hold its cells it fails, with the `--ranks-per-cell` to give. That was first the reason not to build this, but the other choice was a silent wrong answer.
A file there is still lost at a move, as the option's terms say.

| Option | Why not |
|---|---|
| Whole cells for any job that names a folder | Most name a cache or a log on a shared file system. They would lose the sites that cannot hold their nodes, or be divided, which changes their answers. |
| Whole cells at the first write to any local disk | Several nodes on one machine, as in the lab, share theirs. |
| A probe file that the other nodes look for | It needs no list of file systems, but the user would see it come and go. |
| An owner for each name, as in `/dev/shm` | It is exact, but each look below the folder would ask all nodes. |

**Test.** `test_a_change_to_a_nodes_own_disk_needs_whole_cells` in `tests/fabric/test_cells.py`. It replaces the open case, which had one disk for both nodes, where nothing goes wrong.
