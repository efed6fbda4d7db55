# Ranks write millions of rows of one file, and each checkpoint and restore stalls the nodes until they lose their lease, with 500 bytes of memory for every row on every node

**Open.** `tests/known_issues/cases/millions-of-rows-stall-the-nodes/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: hang
Rank: 2
Promise: docs/files.md, "Writes to disjoint ranges of one file are right to the byte" across all nodes "and through moves", with no limit on their number; docs/promises.md, "A pilot expires, is preempted, crashes or is cut off: The job restarts"
Trigger: Ranks on several nodes write alternate rows of one file, as tiles do through independent NetCDF-4 or MPI-IO writes, and the job is then checkpointed. One variable with 75 levels, 3,000 latitudes and 16 tiles across has 3.6 million rows. No fault is needed.
Expected: The cut costs about what its bytes do. No node drops out.
Got: With the default lease of 20 s, 9 million rows (144 MB) on two nodes took 4.6 GB in each proxy. `hold` took 71 s, and a node lost its lease. With a lease of 8 s, 12 million rows on four nodes took 4.8 GB in each. That job was stopped as "out of reach", and three restores in a row then ended with "pilot ... fell silent", until it was cancelled. The case has 4 million rows and a lease of 3 s, and the first node loses its lease twice in one `hold`.
Cause: Every node keeps a span for each row of the job. A cut turns them all into one record with a `Piece` each (src/towline/pilot/files/replica/inode_records.py:18), and encodes it, in single steps of the event loop that also renews the lease. `_remember` (cuts/frozen.py) and a restore's `inode_of` (inode_records.py:37) walk them all without yielding. Rows of different writers stay apart in the checkpoint, so a restart does not join them. The stalls and the memory were seen, and the places only read.
Repeats: 3 of 3, and the two larger runs
Control: Each rank writes one half of the same file, with as many calls. It is saved in 0.2 s.
Fix: Bound the pieces of a file. One node can gather and store a stretch that has many small pieces, after which it is one span everywhere. Until then, split a large record over pages and yield between them, or renew the lease from a thread. The proxy's memory is not counted against the job, so a full node would kill it or a rank first.
Found by: a model testing files
