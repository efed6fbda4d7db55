# Delivering output, and dropping it from the stores

## The problem

Two sites had to hold all output of all jobs. With 630 MB of history and sites of 400 MB, checkpoints stopped half way, and fetching freed nothing.

## How a dropped file is named

| Option | Result |
|---|---|
| A new kind of tree entry, with a size and one hash | Every reader of trees would need a second path: `fetch`, `cat`, joins, restores, the success check. One hash means reading a whole file to check a byte, and an append has no form. |
| A manifest for each file, which says where it lies | A million more small objects to copy, hash and collect. |
| An extent whose chunk is an *address*: hash, number, site and path of a 4 MiB piece | Chosen. Only `Reader.get` and the manifest's list of chunks know. A file that is appended to after its drop just has extents of both kinds. |

Collection needed no change: chunks go once no kept checkpoint names them, which is also the rule "closed and unchanged in every kept checkpoint". Forcing that sites
already hold can use the same addresses. It lacks a list of several places, and a cache at the reading site.

A user can forge a tree, so an address is no proof of a right to read. With free ranges, a hash check would let anyone guess a file a byte at a time. A signed
address needs a key that outlives wiped disks. Fixed bounds leave only what the stores allow anyway: reading what you know the hash of.

## Once

This inference lost files. [delivery-records-and-seals.md](delivery-records-and-seals.md) has what replaced it.

The list of what has been delivered lies in the destination. In the coordinator it would be a million rows, and in a store it would not be atomic with the
rename. A draft is synced, entered and then renamed, so an entry without a draft means "delivered", even if the user has already moved the file to tape. A test fails each
system call in turn. A job always uses the same server, since parallel file systems may have no working locks. The price is a wait while that server is down.

## Replacing a dropped file

The job appends to a dropped file, and the new version takes the old one's place. But the checkpoint that was just delivered names the old last piece. Storing the file again at the change
would overflow the stores for a large one, and keeping whole old versions doubles the room. So only the pieces that a kept root names, and that the new version lacks, are set aside.
My first rule for deleting them went by hash alone, and kept them for ever when a renamed copy had the same pieces.

Files that the job removes or renames stay in the destination. Mirroring would make the result independent of when cuts fall, but it deletes an only copy.

## Dropping

All nodes change a file's sources in the same pause, after each has agreed that it is closed, unread and unchanged. Letting each node drop by itself fails for chunks from before the restore:
one node would still name a chunk that the lead has given up. Matching by chunks instead of by time of change fails after a full store, which makes every node store everything again.
"Read back" means read since the last write, because HDF5 reads each file that it makes.

A short job has no cut at which to drop, so a completed job's output is stored again with addresses. That happens before it is shown as completed, so the root that users see never changes.

## Pace

The scheduler's interval knows nothing of output, so the lead measures it and asks for cuts. What the first runs showed:

| Seen | Cause | Change |
|---|---|---|
| A cut of 51 MB where the batch was about 5 | The writer ran on while the cut before was written | A writer that fills a batch within a lease stays parked through its cut |
| The stores at 97 of 100 MB, with checkpoints of 15 MB | Garbage waited for the next collection | Ranks that wait have the stores collected and probed at once |
| The stores filled although every cut was small | The test polled `ls`, which pinned each checkpoint for 120 s | A reader lets go of its pin |
| Stalls of 30 s on two nodes | The reply to `Park` was decoded as the wrong type, and asked for again until the time-out | The type |

With quotas of a few hundred MB the rate is set by the round of cut, count, collect and probe, about a second, and not by any disk or link. At real quotas a batch takes hours.

The first benchmark, before those changes, wrote 20 times a quota of 100 MB at 6 MB/s. After them it wrote 20 times 200 MB at 14 MB/s, with the stores under half full.
The rate goes with the quota, so the changes bought room and not speed.

One run on three sites delivered all of 20 times the quota, but restarted seven times at one site. Its code was being updated under it, its logs are gone, and a second run did not repeat that.

## A round costs what has changed

Each round used to read the job's whole tree, its whole ledger, and, if it replaced a file, all pages of all kept checkpoints. The server now remembers three things, in up to 256 MB for all jobs, and can do without each:

| What | How |
|---|---|
| Which pages are settled | By their digests. A page is looked at again if the paths that lead to one of its files' directories change, or a link that matches leads there. |
| Where the ledger has each path | A hash of the path for each entry. Keeping the entries themselves would take hundreds of MB for each member. |
| Which pages name a place | Likewise. |

Comparing pages alone would be wrong: a renamed directory or a new link gives old files new names, and changes none of their pages. `tests/store/test_delivery_rounds.py` compares such rounds with ones that
remember nothing, through renames, links, drops and rollbacks. It passed for 400 seeds. At first it compared the whole offer and failed; it now compares the files that may be dropped, which is all that a lead uses.

`benchmarks/delivery_rounds.py` with 100,000 tiny files on tmpfs, old and new in turn, at a load of about 50 on 32 cores. The third old run was ended by my time limit before it printed its last figures.

| The delivering server | Before | Now |
|---|---|---|
| A round with ten new files and one replaced, in core-s | 7.8, 7.8 | 0.16, 0.17, 0.16 |
| The first round, in core-s | 43, 58, 124 | 27, 26, 36 |

The first row is the gain from remembering. The second comes from drafting and naming 64 small files in one trip to a thread. On ext4 that took 5,000 files from 15 s to 8, and the rest is the kernel's.
Calling `malloc_trim` after a long round made no clear difference to the server's 400 to 600 MB, and was taken out again.

The server's memory also crept up in later rounds that did almost nothing. By `tracemalloc` there is no leak: a round holds about 1.6 kB for each file that it looks at, and 0.5 kB stays until the job drops the file.
`smaps` put the growth in the C library's heaps for threads, 62 of them, which went from 63 to 153 MB. Each keeps what its thread has freed. A store server's threads now share four.

| The server's memory in MB, after the first round and after the last | A heap for each thread | Four heaps |
|---|---|---|
| 60,000 files | 354 and 442; 355 and 447 | 300 and 315 |

That was at a load of 50 to 90 on 32 cores. The first round took 41 and 42 core-s before, and 55 after. With 10,000 files it took 11 and 17 before, and 18 and 14 after. Taking in a gigabyte cost a server
1.5 and 1.7 core-s before, and 1.9 and 1.8 after. So a cost in CPU time is not ruled out, and needs a quiet machine to measure.

## Not done

- The first round after a server's restart reads the whole tree, and holds it in memory. So does the coordinator when it stores the output again.
- A round still walks all directories and symbolic links, and passes over eight bytes for each file.
- Dropping 100,000 files took two cuts and about 20 s.
- A job's second copy does not prefer the destination's site. With three sites, history may cross two links, each once.
- A changed file is written whole.
