# A checkpoint that reuses a damaged chunk

**Problem.** The promise is "fsynced and hash-checked at two sites". A server relied on a hash check for 6 to 12 hours, and a cut names the unchanged
pages of earlier cuts without writing them. So after a bit flipped under a running server, one checkpoint after another counted with one sound copy. The
fault campaign saw that, and its checker had been told to excuse it.

No check can rule out damage a moment later. So the question is only how old a check may be, and what that costs.

| Option | Why not |
|---|---|
| Read everything for every root | A root reaches the job's inputs. 300 members that share 100 GB and count a checkpoint every half hour would have both sites read 17 GB/s. |
| One short age, such as a lease | The same: the shared inputs would be read again every 20 s, and every move would stand still for it. |
| One long age, such as an hour | Bearable, but it gives small jobs nothing for a cost that they do not have, and no test lasts long enough to hold the stores to it. |
| A faster scrub of running jobs' chunks | It gives no statement about a checkpoint: a scrub that falls behind tells nobody. |
| **A lease, or as long as the scrub takes to read the root's bytes** | Chosen. Any one root's chunks are read again at no more than 50 MB/s on average, and a root of up to 1 GB is always fresh. |

These were reasoned out, and only the last was built. The age counts from when the site was asked, or a long copy would have to read its own beginning again.
Reused chunks are hashed while the new ones are being copied. The price that remains: a move that comes long after the last checkpoint reads all that it reuses
before it counts, at the disk's speed.

Only reads that pass the page cache count as checks. Before, a client's read did too.

## A cut hashes a fixed part of what it reuses

The rule later became one lease for every root. A checkpoint then cost all that the job had ever written: a cut of 7 KB after 2 GB of output made the two sites read 4 GB,
and a member with 4 TB would have them read 8 TB for each cut.

Now a site hashes a cut's new chunks, any that it has not hashed for a day, and of the rest the 64 MB that have gone longest unchecked. That is 134 MB for both sites
(`tests/store/test_bytes_read.py`), whatever the size of the output. A root of up to 64 MB is treated exactly as before, so both auditors and all fault tests stay as they were.

New chunks have since been [read back](bugs/copy-counts-before-it-is-read-back.md), so the first point below no longer holds.

**The trade: damage may cost time, never an answer.** A large checkpoint can now count while one site's copy of an old chunk has been silently damaged for up to a day.

- The same holds for a new chunk that a server hashed as it arrived. It is not read back, even if the cut has taken longer than a lease. A cut of 160 MB counted with a bit flipped in its newest file.
  Reading those chunks back would have the second site read most of every long cut once more. Chunks that a node wrote straight into a pack have had no such check, and are read.
- Every read checks the hash, so a restore takes that chunk from the other site. A file that was deleted, cut or rewritten is still noticed at each cut, by its stamp.
- If both copies rot within a day, every checkpoint that names the chunk is lost, and the job goes back to an earlier one or to its start. Before, the window was the time between two checkpoints.
- An output is hashed whole after its sites are asked, so no job completes on damage. Inputs cannot be made again, and a repair follows a sign of damage, so both keep the rule of one lease.

The times of the checks are in the index, since 20 million do not fit in memory, and a restart would otherwise have every running job's output read again. They are written about once a second, and
losing some only causes reads. A time in the future counts as none.

## The auditors had nothing to see

Both now excuse only damage that struck less than a lease before the root was written. The simulation passed at once, but a scene written to break the old rule
found nothing to damage: its jobs rewrote every block within ten steps, so no chunk lived for a lease. Each simulated job now has a file that never changes, and the old rule is one of the broken builds.

## More disks that fail

The simulated stores used to start their parts by hand, so the loop that reopens an index never ran there. They now run the daemon's own, and a failing disk fails SQLite's
statements as "malformed", as the real one does. Setting a sound index aside is a breach. A lone coordinator's records get flipped bits, and its disk and the agents'
give EIO; an agent's file is damaged and read by the real loader. 2,100 seeds found no fault in the product.

Not simulated: damage to the structure of an SQLite file, and damage under etcd, whose checksums are in a client that the simulation replaces. Tests with real files cover those.
