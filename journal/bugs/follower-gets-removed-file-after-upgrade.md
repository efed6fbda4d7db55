# The user removes a bad file of a leg that came back before the upgrade, and a job that follows the chain silently gets it back

**Open.** `tests/known_issues/cases/follower-gets-removed-file-after-upgrade/` shows it.

Kind: wrong answer
Rank: 2
Area: Upgrade
Promise: B13, W3 and W5: a job takes its directory as it is, and never gives a wrong answer in silence.
Trigger: Under `1d6c495b`, leg 1 writes `obs.1`, submits leg 2, and is polled. After the upgrade the user removes `obs.1`, and submits a job with `afterok` on leg 2, which still runs.
Expected: It reads only `obs.2`, or fails and says that nothing shows whether the file was removed.
Got: It reads both, and completes.
Cause: The release left no marks, so leg 1 is in `Received.unknown`. `Merge._merge` in `store/tree_follow.py` heeds that doubt only if the user has a file at the path.
Repeats: 3 of 3
Control: If this release polls leg 1, the follower reads only `obs.2`.
Avoid: Let the chain end and come back before you submit the follower.
Made by: no fix. It is what `follower-gets-file-you-removed` has left
Found by: a model testing upgrades and restores
