# A cut costs what has changed

**Problem.** With 700,000 files, a checkpoint in which nothing had changed cost the lead's proxy 16 core-s and the other node's 7. Each node walked, hashed and `lstat`ed every file. The lead then stored the
whole listing twice, as its part and as the tree, and the stores read 540 MB.

All figures are from real processes: `benchmarks/many_files.py cuts`, with two nodes on one machine of 32 cores and ext4 without a journal. The old figures are from one run of the same job, at a load of about 10.
The new ones are from three runs at loads of 35 to 85. They were not alternated, so the comparison is rough, and does not flatter the new code.

| 700,000 empty files; the busiest proxy | Before | Now | Target |
|---|---|---|---|
| A checkpoint with no change | 16.3 core-s | 0.05, 0.09, 0.10 | 0.2 |
| One with 1,000 new files | | 0.07, 0.09, 0.11 | |
| The first after a restore, which builds the index of pages | | 0.59, 0.66, 0.68 | |
| A hold | 21 s | 2.0, 2.5, 3.1 | |
| The first checkpoint, with all files new | 19.5 core-s | 26, 28, 29 | |
| The last checkpoint and the output | 38 core-s | 10, 12, 13 | |

**The first four rows no longer hold.** The audit in turns, described below, gave a silent wrong result and was taken out again ([the bug](bugs/audit-in-turns-lost-a-change.md)). With every file looked at, one run
at a load of about 40 gave 9.9 core-s for a checkpoint with no change, and 11 s for a hold. [Watches](audit-by-watches.md) have since brought that down safely.

## Design

The model logs the id of each file when it first changes after a cut. A cut makes records of only those. Records lie in pages of about a thousand, each of which is a manifest that names its chunks, so an
unchanged page keeps its digest and the stores need not descend into it. The tree only lists pages. `read_tree` flattens it, so no client of a tree had to change.

| How to divide the listing, by reasoning | Verdict |
|---|---|
| A base and a chain of deltas | The base keeps naming chunks that are dead or delivered, and sooner or later one cut pays for everything. |
| A manifest for each directory, or for each range of paths | Restart files that lie among the history dirty its pages at every cut. A hard link spans pages. |
| Pages by a hash of the id | Ids are random, so a thousand new files would dirty most of 700 pages. |
| **A record stays where it is until it changes, and then goes to a new page** | Files that change together come to share pages. It needs an index from ids to pages. |

A record names its parents by id, so renaming a directory changes three records at most.

**Who stores what.** The lead stores whole pages, in which another node's bytes are only marked as such. Each other node stores its shares of its own pages. The lead could instead take deltas from the nodes and fold
them in, but then a delta that was lost between a failed cut and the next would give old bytes in silence. As it is, joining is a function of the parts alone. It checks two sums that are kept for each page:
one over names and sizes, which must be equal on all nodes, and one over byte ranges, which shows a missing share. A restore reads the joined tree and its pages, and no node's part. Small pages lie in the tree
itself, so the number of reads follows the files, and not the nodes.

**The audit** was the other pass over all files. A name that is made or removed unseen moves its directory's change time, so one `stat` for each directory still finds every purge before a cut counts. For a change
to a file itself there is no such sign. So all files are still looked at for the output, and at every cut if the job may be able to make one: on a kernel before 5.8, with `--raw-calls allow`, in a job of an
earlier release, or once it has run a static program, loaded code with such a call, or had a raw change judged. Otherwise a cut looks at the changed files and a thousand others in turn. **The trade:** if
something outside the job, or code that it generates as it runs, changes an old file's size, mode or content in place on a node's disk, a large job learns of it later than before, and not at all if it moves first.
The stored bytes stay right. `inotify` would close that gap, but taxes every write, has a limit on watches, and sees nothing on a shared file system.

**Reads** move access times and leave no record. The library now sets one mark for each 64 slots of the file table, and a cut looks only there.

## Wrong guesses

- "An old read that stays in an inherited page is harmless." The property test failed for 7 of 57 cases: the earliest read of all nodes won, although the file had been changed and read again since. Now the first
  read since the last change counts.
- Old pages were first to be rewritten for each batch of changed ids. With all files changed in random order that is quadratic, so the ids are grouped by page first.
- A chunk under 512 KiB counted as small, and was packed again. With thousands of tiny files in it, that would have touched them all at every eighth cut.

## What still grows

- A directory whose names have changed is listed whole, under the lock on names. A job that keeps all files in one directory pays that at each cut.
- A file is one record, so an append to a file of a million chunks stores them all again.
- Each cut makes one `stat` for each directory, and one pass over the sizes of the chunks that its node has put.
- `read_tree` of a checkpoint, as for `fetch -f` and deliveries, reads all pages. A reader could keep the pages that it has seen.
- A restore holds all shares in memory while it joins them, and the next cut stores the joined pages once more. 200,000 files of 100 bytes from two nodes took 5.6 s and 253 MB, in one run.

**Tests.** `tests/files/test_incremental_cuts.py` compares each cut with a walk of the whole model and with a plain directory, through random changes, renames, links, rollbacks, and cuts that are given up or
stored out of order. All of `tests/files` was also run once with pages of 6 records, one file awake and no content brought in advance. Three tests failed: two expect a small input on the disk, and one counts
operations on spans. Files of thousands of spans now stay awake.
