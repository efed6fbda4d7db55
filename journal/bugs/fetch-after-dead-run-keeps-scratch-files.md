# `run` is killed during a chain, and a fetch of the last leg leaves a half-written file that the first leg had removed

**Open.** `tests/known_issues/cases/fetch-after-dead-run-keeps-scratch-files/` shows it.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: B11: the job ends with the same files as an uninterrupted run.
Trigger: `run` has written a checkpoint's files, and dies or is cut off by an upgrade. The user later fetches only the chain's last leg to the directory.
Expected: The file that only a checkpoint held is removed.
Got: `part.1` stays, with status 0 and no note.
Cause: By reading: `following.outdated` in `client/fetching/` takes only the interim files of the fetched job, and not those of the legs before it.
Repeats: 2 of 2
Control: Fetching each leg in turn removes it.
Avoid: First fetch the leg that `run` was following.
Made by: no fix. The release refuses this fetch, for its table
Found by: a model testing upgrades and restores
