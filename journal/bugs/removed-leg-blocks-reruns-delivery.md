# Once a later leg has been removed, the rerun of a delivering chain finds the chain's own files in the way, and stands still

**Fixed.** `tests/coordinator/test_replaced_deliveries.py` shows it.

Kind: hang
Rank: 2
Area: Delivery
Promise: `docs/delivery.md`, "The rerun of a leg may also replace what the legs after it have delivered" (D8)
Trigger: A script submits its own next legs, and each delivers `restart.nc`. The user removes a leg after the first, or only a cancelled try of it that has been rerun, and then reruns the first.
Expected: The rerun replaces the old chain's file, and its legs follow.
Got: The rerun stays `paused` with "Something that the job has not delivered is in the way", and its next leg waits for ever. Files that only the first leg wrote are replaced, so the destination mixes both runs.
Cause: `_chains_of` in `coordinator/state/legs.py` finds later legs through each job's record and its calls' submissions, which `remove` drops. The walk ends there, so `replaces_deliveries_of` lacks the removed leg and all after it.
Repeats: 2 of 2, and once under random faults.
Control: Without the removal, all three new legs complete.
Made by: no fix; d0993019, which lets a rerun replace later legs' files, left it
Found by: a model checking a record of load under faults

**Fix.** The record of how a removed job had ended now also has its submitter, its other tries and the jobs that it submitted, if it delivers. The walk goes through those records, whatever the order of the removals.

**Not chosen.** Handing a removed leg's links to its submitter needs a link back as well, for when that one has been removed first.

**Cost.** The rerun of a delivering job reads those records once. They cover the last 100,000 removals. A leg that was removed before those, or by an earlier release, still ends the walk, and the rerun pauses until the named files are moved.
