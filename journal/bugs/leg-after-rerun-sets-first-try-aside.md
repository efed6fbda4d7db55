# A failed leg is fetched and rerun, the chain goes on, and the next `fetch` calls the failed try's files "yours" and leaves NAME.yours beside them

**Open.** `tests/known_issues/cases/leg-after-rerun-sets-first-try-aside/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Rank: 3 (wrong message, stray files)
Promise: docs/paths.md, "How files come back": the files of earlier tries, and of the jobs whose changes it got as a later leg, do not count as your change.
Trigger: fetch of a chain whose leg 2 failed; `rerun` of that leg; leg 3 completes; fetch to the same folder. It also happens in a folder of --writes.
Cause (by reading): client/download.py gives `Descent` only the fetched leg's own `tries_of(job)`, not the earlier tries of the legs before it, which `Chains.earlier_tries` knows.
27477069: not a regression (it leaves the same .yours in a folder of --writes). Control: the rerun is the last leg.
Found by: a model testing recent fixes
