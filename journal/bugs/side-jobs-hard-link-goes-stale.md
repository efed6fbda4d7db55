# A side job makes a hard link to a log that the legs append to, and later legs silently read an old version through it

**Open.** `tests/known_issues/cases/side-jobs-hard-link-goes-stale/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: wrong answer
Rank: 3
Promise: CH1 and CH5: a job "starts as it would in one shared directory", with its side jobs' writes and links.
Trigger: A side job of leg 1 runs `ln log link`. Legs 2 and 3 append to `log`, and leg 3 reads `link`.
Expected: Lines 0 to 3.
Got: Lines 0 and 1, and `wait` exits 0.
Cause: Not traced. The side job's name seems to be merged as a file of its own, since leg 2 has changed the other name meanwhile (`chains/tree_follow.py`).
Control: Leg 1 makes the link itself.
Found by: a model testing the clients
