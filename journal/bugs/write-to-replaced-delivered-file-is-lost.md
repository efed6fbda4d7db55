# You hold a delivered file open while its job delivers a new version, and what you then write to it is lost

**Fixed,** but for a window on other hosts: see the end. `tests/store/test_delivered_files.py` covers it.

Kind: loss
Rank: 3
Area: Delivery
Promise: `docs/delivery.md`, no file that you have edited is overwritten (D8)
Trigger: A program opens a delivered file for writing. Before its first write, the job's next version arrives.
Expected: The write is in some file.
Got: It goes to the replaced version, which has no name.
Cause: `Destination._replace` in `store/server/delivery/destination.py` renames the new version over the old, which is unedited until then.
Repeats: every time
Control: A write before the replacement stays, and the delivery waits.
Avoid: Edit a delivered file only once its job has ended.
Made by: no fix
Found by: a model that tried what the journal called left over

It was shown at unit level only. [A write up to the rename](edit-just-before-delivery-is-lost.md) is put back. A later one is lost as with any program that replaces a file by a rename.

**A failed try.** Just before the rename the server asked for a read lease (`F_SETLEASE`), which fails while anyone has the file open for writing, and took
the file to be in the way. The test then passed on a local disk. But a program that had only opened the file for reading and writing, as gfortran does with
every input, held the delivery up. And a lease knows only of its own host, while a destination is mostly on a shared file system. It was taken out again.

**Fix.** The old version gets a second name in `.towline-delivery` before the rename (`store/server/delivery/replaced.py`). The next round makes it
`NAME.yours` if it has been written to, and deletes it otherwise, before it writes anything. So at most one round's replaced files take extra room. The lease is
back, but it holds nothing up: a version that is open for writing on this host becomes `NAME.yours` at once, and keeps any later write. It is not asked on NFS,
which refuses leases without a delegation.

The link moves the file's time of change, so the old version is read once more before it is replaced. A first try made the link just before the rename. That widened the
window in which a crash repeats a file, and let an edit slip in after the last look, as two older tests showed.

**What is left.** No host can know that another has a file open. A program elsewhere that holds the old version through a further round, or through the
round of the job's output, and only then writes, still writes to a file without a name. NFS gives it an error, and Lustre does not. Writing in place would
show half a file, and keeping every version for good would fill the destination with a restart file's past.
