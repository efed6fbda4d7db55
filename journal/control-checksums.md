# Checksums on the control records

**Problem.** One bit of a finished job's output hash was flipped in one coordinator's database, with everything stopped. After the start the job
still read `completed`, and within 25 s collection had deleted both true copies of its output: 4 runs of 4, with SQLite and with three etcd replicas.
Neither SQLite nor etcd's database checks its pages. The damaged copy tied with the true ones on term and revision, and a tie went to the local disk,
or to the lowest replica. It was then copied over the true ones.

| Option | Verdict |
|---|---|
| A checksum in each record | Changes every stored value. Misses a record that has vanished or gone back to an older value, which is what a damaged B-tree gives, and a missing job is as fatal to its data as a wrong hash. |
| Compare the copies and vote | Two sites may have only two copies within reach, and copies at different revisions cannot be compared. |
| Each disk checks itself (a checksummed SQLite VFS, etcd's corruption check) | Three mechanisms. Python's SQLite lacks the VFS, and etcd's check is experimental and compares members, none of which run at a cold start. Neither covers the copying between them. |
| One sum of per-record hashes, written with each commit (chosen) | One field, beside the position that each store already writes. Values are unchanged, so the released records open as they are and gain the sum with their next commit. A commit hashes only its own changes. |

The sum includes the position. Without that, a flipped bit in a *term* makes a lagging, intact copy the newest. A sum lets a new etcd term move the
checksum to its own position without reading the records, and a wrong sum stays wrong. It is 64 bits of BLAKE3: it guards against accidents, and
whoever can write the disk can do worse.

## Where it is checked

Wherever records are used or passed on. The places that I first missed:

- **Refilling a mirror** reads the local disk again in mid-term, so damage since the start would have spread to every mirror.
- **An etcd learner** may be sent the leader's database file, and then deletes its own salvaged records. The leader now checks before it admits, and
  the learner before it forgets.
- **A damaged mirror with a high mark** fenced every later term. The campaign remembers which mirrors failed, and overwrites them.
- **A damaged disk must not pass for a new deployment's.** A replacement file holds one marker record, and so fails its own check until a mirror
  has filled it.

Damage that nobody reads would wait until it was the only copy. One mirror an hour is therefore written afresh, and each etcd member reads its records
hourly.

## An error is not damage

SQLite reports a failed read as `SQLITE_CORRUPT`. A file is moved aside only if its check fails twice, and it reads whole after each. The first
version proved that with `read`, and an outage that fails only `pread`, the call that SQLite makes, would have passed for damage.

## A wrong test

The test with every copy damaged did not fail as it should. The flipped bytes were in the mirrors' write-ahead logs, whose frames do have checksums,
so SQLite dropped the tail and served an *older* intact copy. That is the case of an older disk, which has its own defence. The tests now checkpoint
the log before they flip a bit.
