# Many files: a proxy's memory, a restore, and the limit

The runs are those of [paged-trees.md](paged-trees.md), with the same caveats.

| 700,000 empty files | Before | Now | Target |
|---|---|---|---|
| A proxy's resident memory once they are made | 820 MB | 371 to 374 | 300: **missed** |
| After a checkpoint | 1,080 MB | 422, 423; 503 before the heap was trimmed | |
| After a restore | 1,300 MB | 389 to 403 | |
| A restore | 54 s | 9.3, 9.9; 23 while a cycle of 300 members used the same disk | 5: **missed** |
| Making them, on the other node's proxy | 35 core-s | 43 to 47 | |

These sizes were read after each step, and are not peaks. About 225 MB of each is shared, mostly the file table, which the job's processes map too. An idle proxy takes 70 MB.

## Memory

A file took a kilobyte as Python objects. Once 20,000 are awake, all are now made into compressed records, in the format of a stored page, and a file wakes when its inode is asked for.

| Option, by reasoning | Verdict |
|---|---|
| One `bytes` for each file in a dict | About 400 bytes a file, with the names and the other tables. |
| NumPy's arrays as the index | A heavy import for every proxy. Buckets of `bytearray`, searched with `find`, take 16 bytes an entry. |
| SQLite on the node's disk | That disk may be full, or shared. |
| The stored pages as the only idle form | Files could then go idle only at a cut, and the peak comes before the first. |

Code holds inodes across `await`, so a held inode must stay awake. Weak references were the plan, but msgspec refuses them on a struct that is kept from the collector. The count of references serves instead.

The rest of the way to 300 MB lies in the file table: 192 bytes a slot, spread by inode number, in a layout that restored processes fix.

## A restore

Content already came only when it was read. But if all of it was under 16 MiB, it was brought at once, and one read filled every small file of its chunk. Now the first needs at most 100 files as well, and the
second grows with each read of the chunk.

So the time is that of making names. **Roofline:** a C loop takes 27 to 31 µs of the kernel for each file here, and 100,000 files in separate directories take 2.7, 0.8 and 0.45 s in 1, 4 and 8 processes. That is
3.2 s for 700,000. Pages now go to C in eight threads, and stay as the idle records. The bottleneck is the one Python thread that feeds them, at 7 s: decoding 1.7, the index 1.2, checks 0.6, and the rest in
packing arguments and filling the table. Pages in columns, which C could read as they are, would remove most of it. Files in one directory gain nothing from threads. Making names only when a directory is
entered would beat the roofline, but every way to a path would have to ask first, in the libraries of earlier releases too.

## Two million files

The table's layout is fixed at a million slots. A second part follows it in the same file, and takes the files beyond 750,000. It is mapped only when a job gets there, since 400 MB more address space in every
process would break jobs under a hard `ulimit -v`. Jobs of earlier releases keep the old limit.

One run with 1,997,000 files on one node: a checkpoint with no change 0.15 core-s, the first 90, a restore 32 s, and 990 MB, of which 580 are shared. The node's `/dev/shm` must hold that.
