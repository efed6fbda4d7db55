# A restore is taken back by the manual's steps, and a delivering job then fails, since its destination is still the backup's copy

**Fixed.** The manual's steps were wrong, and the code was not, so it has no test.

Kind: a sound job fails
Rank: 3
Area: Operators
Promise: `docs/operations.md`: until `accept-loss` a restore can be taken back, and "commands then work again" (O21).
Trigger: A job rewrites a delivered file after the backup. The operator restores, with step 4, which puts the destination's copy in its place. They then take the restore back, for which the manual names only the folders of coordinators and stores. The job later reads that file.
Expected: The job completes. The manual also has the renamed destinations put back.
Got: The job fails with "has been changed, moved or closed to Towline since it was delivered". What it delivered after the backup exists only in the renamed folder. A job that does not read those files stays `paused` with the same words.
Cause: The paragraph on taking back in `docs/operations.md` was not extended when step 4 was added. One sentence there mends it.
Repeats: 2 of 2
Control: It completes if the destination is not exchanged.
Made by: the fix for `restored-job-fails-on-its-delivered-file`, which added step 4
Found by: a model testing the operator's side

**Fix.** Taking a restore back now includes the renamed destinations. The finder's control, in which the newest destination is in place, completes.
