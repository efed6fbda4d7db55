# Deleting old data without racing anything

**Problem.** Chunks are shared between cuts, jobs and inputs. A cut may skip a chunk because the site has it, just as a
collection decides that nothing needs it. The coordinator's list of roots is out of date as soon as it is made.

| Option | Why not |
|---|---|
| Spare chunks younger than some age | A frozen proxy or a slow copy outlasts any age, and in the lab, with wall limits of 15 s, nothing would ever be freed. |
| Reference counts | Every lost message, restart or older disk leaves a count wrong, and too low a count loses data. |
| One hold for a whole incarnation | Keeps every cut of a 12 h run: 131 GB each. |
| **Servers start noting use, then the coordinator lists roots and holds, then mark and sweep** | Chosen. It needs no clock, and a failed step only deletes less. |

A hold is per cut, and the coordinator lists "this cut and later". A cut may name chunks of an earlier cut that never counted,
so a hold ends only when a later cut's root is in the list.

The walk had to find each chunk at the site anyway, so it was also the check for repair. [Counts](ownership.md) have since taken the place of the marks, within the same steps.

## Mistakes caught on the way

- **A spanning job lost one cut in about 145, with no fault.** A site that was not among a root's holders took itself for a
  cache, and marked only through manifests that it had. But a cut that has just been reported has no holders, and its root is
  at the lead's site alone, so the other site deleted its own parts. The load test had missed it: its jobs did not span. A root
  short of copies is now walked across sites everywhere.
- Thinking that through showed a second race. The remote manifest may be collected between the list and the walk, once a newer
  cut replaces it; and the newer cut names the same chunks. If a root cannot be read, the coordinator is now asked again, and
  the sweep goes ahead only if the root is still listed.
- The first sweep dropped the rows of every hold that was not listed. A hold that began after the list was made then lost its
  protection at the *next* collection. Holds used since the collection began now count as listed.
- A damaged copy whose row could not be deleted, on a full disk, made a later write of the same chunk look like a duplicate.
  A duplicate is now accepted only if the existing copy is whole.
- SQLite goes on committing to a file that has been deleted. The index checks its inode after each commit.

## Layout on disk

A file per chunk costs an fsync each, which is nothing at 4 MiB and too much for output streams and manifests. Pack files
would need compaction. Small chunks therefore sit in the SQLite index, whose commits are shared, and new files go to one
directory at a time, so that one fsync of the directory covers a batch. These two alternatives were reasoned out, not built.
