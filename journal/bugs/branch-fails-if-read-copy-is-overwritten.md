# A branch reads a copy of its changed file, `cp -p` later overwrites that copy, and the sound member fails

**Fixed.** The list of reads in `tests/end_to_end/test_branch.py` shows it.

Kind: crash
Rank: 2
Area: Clients
Promise: `docs/ensembles.md`, a read of the copy counts
Trigger: `cp nml fort.4; cat fort.4 >result; cp -p post.nml fort.4`
Expected: It completes, as before.
Got: It fails with "it never read its changed nml".
Cause: `Unread._is_unread_copy` in `pilot/files/replica/unread.py` goes by the access time, which `cp -p` and `touch -r` set back.
Repeats: 2 of 2
Control: Passes without `-p`.
Made by: 064e1d50
Found by: a model testing the recent fixes

A copy whose times have been set anew counts as read, since nothing then shows that it was not.
