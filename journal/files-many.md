# Many files: listing, removing, memory and pinned chunks

All figures are from real processes on a machine at a load of 40 to 80, so only large ratios mean much.

## Listing

Each `getdents64` read, hashed and sorted the whole directory. A process now keeps the sorted copy for each descriptor, as a cache only: the
position is still the name's hash, so a listing goes on after a move without it. The last name carries a position that means "the end", which
spares small directories a second read. 10,000 files: 48 ms before, 9 ms now, 3.6 to 5 ms native. 80,000: 62 ms against 47 native.

## Making and removing

A removed file keeps a hidden link until the proxy has seen that nobody has it open. One that is made and removed between two reads of the log
is now freed there and then, and the model and other nodes hear only of the directory's new time. Files made since a cut may also be freed
while that cut is being stored.

Over 60,000 rounds on tmpfs this gains nothing measurable: 2.4 times native against 2.55 before, since the rank's own calls set the pace. What
it removes is the proxy's backlog of removed files, which grew with the length of the run.

On ext4 without a journal it is 3.6 to 4.7 times native. The guess was the proxy's Python; `perf` put a fifth of all time in the kernel's
`recently_deleted`, which skips inodes freed in the last seconds. A native loop reuses one inode, and ours frees hundreds at a time. Waking the
proxy after 4 KiB of log in place of 32 made no difference above the noise, and was dropped. Freeing in the rank itself would need a lease,
and closing that descriptor would drop the process's own `fcntl` locks.

### On two nodes

Making and removing 10,000 files took 4.5 and 4.1 times native, as the other node's proxy applied each change by itself. These are from an idle
machine of 8 cores, on tmpfs; `file-calls.md` has the steps.

| Step | 10,000 files: making; removing | 80,000 |
|---|---|---|
| Cheaper paths in the rank | 3.3; 3.1 | |
| Runs of names in one directory, and a fast first write | 2.8; 2.5 | 3.2; 3.1 |
| Less work in the model | | 2.9; 2.8 |

Removing 37,000 files from ext4 still took 3.3 times native. The sweep that frees removed files began while the job was still removing, and held the
lock on names on both nodes. It now waits for the burst to end, unless 100,000 files or 256 MiB are waiting.

## Memory

After 200,000 files a proxy stayed at 613 MB. The collection that frees a job's objects waited for its directory to be removed, which took
over a minute on the busy disk, and glibc kept the freed pages. The tables are now emptied first, and `malloc_trim` follows: 153 MB. The
count of live Python blocks is back at the idle one, so the rest is taken to be arenas that a few survivors hold. The peak is unchanged.

## Pinned chunks

A log's lines shared each cut's chunk with a restart file, so 102 cuts pinned 102 MB for an output of 1 MB. Now 1.0 MB.

| Where the bytes to repack come from | Verdict |
|---|---|
| The disk, guarded like new bytes | The set of sparse chunks would have to be known at the freeze, which must not grow with the files. |
| The store | A round trip in every cut, also one under notice. |
| **The disk, if the range is still as it was at the cut** | No guard. A range that has been overwritten waits for the next cut. |

Chunks from before a restart are repacked only in the final cut, from the store. Until then any node may still fetch from them, and a
checkpoint that no longer named them would let them be collected. Chunks of the inputs are never repacked: members share them.

That 1.0 MB was from a store in memory and one incarnation. In a lab, with packs, 100 checkpoints and three moves, the output kept 3.6 MB. A restore
took the bytes in use of each chunk for its size, so after a second move a chunk with one line of a log passed for full. A checkpoint now records the
sizes of partly used chunks, and the output keeps 1.04 MB. About 0.5 MB of the 3.6 was the benchmark's fault: its baseline was another
submission's. Reading each doubtful chunk back in the final cut needs no record, but would read most of an output of middling files.
