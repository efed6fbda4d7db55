# Collection at the cost of what is freed

**Problem.** After a job was removed, one server walked every manifest and sent every hash to every server, which then read its whole table. With 4 million chunks a removal took 80 core-s and 2.2 GB,
a restart 58 core-s and an audit 101, and writes stalled for up to 6.5 s. The main ensemble leaves about 17 million chunks at a site.

## The design

The steps of [a collection](store-collection.md) stay. Only the marks are replaced.

| Option | Why not |
|---|---|
| A count in each chunk's row | Too low a count loses data, after a lost message, an older disk or a flipped bit. And every cut would rewrite rows all over the index. |
| Rows of (manifest, chunk) for the chunks that a server has | A chunk that comes later, by a repair or from a disk that returns, has no owner. |
| Owners for whole packs | Jobs share chunks, so a pack's owner proves nothing. |
| **Each server stores what each manifest names, and counts that in memory** | Chosen. The others were reasoned out, not built. |

What is stored follows from a manifest's hash alone, and has a checksum. So it cannot be stale, a bad row is read again, and a migration only adds two empty tables in one transaction.
The counts are a function of the coordinator's list, and are never stored. They cover chunks that the server lacks, so whatever arrives is owned already.
A chunk is counted by the first 8 bytes of its hash, in sorted NumPy arrays: 12 bytes, where a set of strings took over 150. A collision only keeps a chunk, or hides one loss from a check.

The marks were also the check for repair. That is now a step of its own, made only when a server may have lost something. Each server lists its keys once, so it costs the chunks, and not chunks times servers.

## What each change gave

`benchmarks/big_store.py 4`, one run each, on a loaded machine. The first row is from an earlier script, on a machine with more load.

| | Removal, core-s | Memory after a restart | Audit, core-s |
|---|---|---|---|
| Marks | 80 | 2.2 GB | 101 |
| Counts; an audit compares packs, not rows; commits of 512 rows | 2.4 to 2.5 | 0.50 GB | 13 |
| Rows are deleted in the order of their numbers | 1.6 | | |
| Keys are counted on one thread, in runs of 2 million | | 0.30 GB | |

**The roofline of a removal** is SQLite's. Each of a job's 24,000 rows lies on a page of its own in the index by hash, which is written to the log and then to the file. The bare statements took:

| Deleting 24,000 of 4 million rows | Core-s | Longest commit |
|---|---|---|
| In the order of their hashes | 1.60 | 0.07 s |
| In the order of their numbers | 0.86 | 0.07 s |
| Also without `secure_delete`; and with a cache of 16 MB | 0.77; 0.73 | 0.05 s |
| The same, 2,048 to a commit | 0.76 | 0.11 s |

So the target of 1 core-s is missed, and tuning will hardly reach it, since the rows must be found first. It would take an index of packs, with no row for each chunk.

## A restart

SQLite's check of the index takes 25 s for 4 million chunks, and the server used to collect nothing until then. Now it only withholds the word that it lacks a chunk. The check guarded against an index that finds a row
by its hash and not by its file, so meanwhile a pack goes only after its own table has been looked up by hash.

## What it costs elsewhere

- Each server imports NumPy, and keeps 8 bytes in its index for each name in a manifest of its site.
- A collection takes one more round trip at a site with several servers, and another if it checks.
- An audit no longer reads the manifests. Silent damage to one is found like any chunk's: by a read, a confirmation or the scrub.
- Still linear: a listing holds all files in memory, the coordinator goes through all roots, and confirming a cut looks up every chunk that it reaches.

## Tests that changed

Two scenes destroyed a manifest and expected older data to be spared. The servers now know what it named, so the scenes destroy that knowledge too. The test of a sweep that is sent twice used the old marks, and now sends real requests.
`tests/store/test_ownership.py` compares random roots with a model, through restarts and damaged rows.
