# Reading forcing where the sites hold it

**Problem.** Forcing had to be an input, so it was uploaded from the user's machine and stored at two sites, though the centres already hold terabytes of it. Or it was a file outside, which had to have one path at
every site, was read whole by each node to be compared, and did not exist in the pool.

## How a rank gets the bytes

| Option, by reasoning | Result |
|---|---|
| Lead each path to the site's own file, and `stat` it at each open | No copy at all. But a change after the open gives a wrong answer unless each cut looks again, a restore must reopen at another path, the fence must show the place, and a site without the data needs a second mechanism. |
| Put the files in each job's input tree, with an address for each 4 MiB piece, as delivered files have | No change on the node. But a terabyte is 260,000 extents, about 30 MB, in every member's tree, on every node and in every output, and `fetch` would download it. |
| **A list of its own, from which a node adds one extent for each file** | Chosen. Mappings, static programs, moves and the fence work as for any input, and no C was needed. Each piece is hashed as it is read, which is stricter than a check at the open. |

The price is that all bytes pass through a store server and the node's disk, even at a site that has them. So nodes drop closed files again. A test reads 190 MB on a disk of 64.

A large file's digest is that of its *index*, the list of its pieces' hashes, which is an ordinary chunk: 8 MB for a terabyte. So a server needs no state to serve a piece, and losing its disk costs only hashing.
Pieces have the bounds of chunks, so a file that only one site has can be stored under the same hashes, and its address does not say where it is.

Checkpoints have a dataset's records, so that inode numbers and access times last. `flatten` leaves them out, and so no reader of an output had to learn about datasets.

## Which version a job gets

The union of what the sites have. A purge at one site is ordinary, and must not turn jobs away. A file that differs is refused: neither the newest nor the majority is sure to be right, since an admin may have updated one
site, or a disk may have damaged one. A site that is down may have the only copy of some file, which the job would then take for absent. So it is done without only if two others agree in full.

A link that leads out is not followed. Whoever can write in the directory could otherwise read the account's keys.

## The cache

The store's own read-through was my first thought. But no root names these pieces, so the next collection would delete them, within seconds. Naming them in a root would have them copied to two sites.
So they are plain files beside the store. The cache takes at most half of the store's free room, and the server reports that room as free. Otherwise the coordinator would put off a cut for want of room
that the cut itself would have freed.

## Figures

`benchmarks/datasets.py`, real processes, one run each at a load of 40 to 80 on 32 cores. The large run was held to four cores, and its terabyte is holes, so it measures hashing and no disk.

| | 2 GB, 1,000 files | 1 TB, 101,000 files |
|---|---|---|
| The first submission; what two sites read for it | 3.3 s; 4.5 GB | 410 s; 2 TB |
| Later ones | 0.6 to 1.1 s; 1 to 23 MB | 2.5 to 4.1 s; 81 to 89 MB |
| A job that reads nothing | 1.1 s | 4.1 s |
| Reads of the same 200 MB in the pool, through moves and by two ensembles | 16 | 8 |
| All that the holders sent meanwhile, over 200 MB | 1.00 | 1.04 |

Small files cost a round trip each: 3,000 took 18 s from the pool, 4 ms away. Bringing their neighbours along would send files that nobody opens.

## Not done

- A file at one site is stored at two, where one would do, and the stores hash it again at each submission. The coordinator knows only roots with two stored copies.
- The scheduler does not prefer a site that has the data.
- An open file is never dropped from a node, since a raw call or a mapping may be reading it.
- A node with a kernel before 5.8 and a `noatime` disk keeps all of a job's files whole, and so fetches all of its datasets.
