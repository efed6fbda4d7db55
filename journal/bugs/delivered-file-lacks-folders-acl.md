# A delivered file does not get the default ACL of a folder below the destination

**Fixed.** A draft is given its folder's default ACL, and loses the one that it got from `.towline-delivery`. `tests/store/test_delivered_files.py` covers it.

Kind: wrong answer
Rank: 3
Area: Delivery
Promise: `docs/delivery.md`, which counts on default ACLs for sharing (D10)
Trigger: `DIR/d` exists with a default ACL that `DIR` lacks, and a job delivers `d/a.nc`.
Expected: The file has that ACL, as one that is made there does.
Got: It has none. By reading it gets that of `DIR`, if there is one.
Cause: `Destination.begin_draft` makes the file in `.towline-delivery`, and [copies only the folder's group](delivered-file-gets-wrong-group.md).
Repeats: every time
Control: None was run.
Avoid: Set the default ACL on the destination itself, before the job starts.
Made by: no fix
Found by: a model that tried what the journal called left over

It was shown at unit level only.
