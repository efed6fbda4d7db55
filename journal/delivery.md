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

## Not done

- Each round reads the whole tree and ledger, so it costs what the job has, and not what has changed. The pages of a tree have stable digests, which would allow that.
- A job's second copy does not prefer the destination's site. With three sites, history may cross two links, each once.
- A changed file is written whole.
