# You hold a delivered file open while its job delivers a new version, and what you then write to it is lost

**Open.** `tests/known_issues/test_delivered_files.py` shows it.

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

It was shown at unit level only. [A write up to the rename](edit-just-before-delivery-is-lost.md) is put back. No fix is known for a later one, and none was built: the server cannot see descriptors on other hosts, writing in place would show half a file, and keeping every old version would double the room.
