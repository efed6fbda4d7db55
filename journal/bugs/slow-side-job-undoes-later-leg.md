# An early leg's side job ends late, and the chain silently goes on from that leg's state, without the later leg's

**Open.** `tests/known_issues/cases/slow-side-job-undoes-later-leg/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: `docs/batch-scripts.md`, "Where a side job and a leg wrote the same file, the leg's version stays"
Trigger: Each leg writes `state`, and submits a side job that packs it in place. The first leg's side job ends after the second leg's.
Expected: The last leg reads `year2`, as it did at the release.
Got: It reads `year1`, and completes.
Cause: `_wins` in `store/tree_follow.py` lets the later of two side jobs win. The second one's rewrite has replaced the leg's write in the history, so nothing shows that the late one has not had that leg.
Repeats: 3 of 3
Control: Passes if the second leg's side job leaves the file alone.
Avoid: Let side jobs write other files than the legs do.
Made by: aadeb468
Found by: a model that tried to break the fixes
