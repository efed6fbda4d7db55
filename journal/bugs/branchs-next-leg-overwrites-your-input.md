# Fetching the next leg of a branch overwrites the user's input with the member's file, and keeps no copy

**Open.** `tests/known_issues/cases/branchs-next-leg-overwrites-your-input/` shows it.

Kind: loss
Rank: 1
Area: Clients
Promise: F28; the fix of `fetched-branch-overwrites-your-input`
Trigger: A script that submits its next leg is branched with `--template forcing.in:forcing`. No job writes `forcing`. The user fetches the member's next leg to the submitted directory.
Expected: The user's `forcing` stays, as when the branch itself is fetched, or becomes `forcing.yours`.
Got: It is overwritten, with no note, so the next job from there has the member's values. A file that was `put` into a leg does the same when the next leg is fetched.
Cause: `Snapshot.put` is known only for the job that got the file. `Tracked._take_result` in `store/tree_history.py` enters it as that job's write, and the fetch of a later leg applies it as an earlier job's change.
Repeats: 2 of 2, and 2 of 2 with `put`
Control: Passes if the branch itself is fetched.
Avoid: Fetch such legs to another directory.
Made by: a fix since the release, where the case passes; probably that of `fetch-of-last-leg-leaves-stale-files`
Found by: a model testing chains with delivery, branches and reruns
