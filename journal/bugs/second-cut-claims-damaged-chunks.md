# Bits flip in a cut at its own site, the cut that should write everything again claims the damaged chunks, and the sound ranks are killed and lose all their work

**Open.** `tests/known_issues/cases/second-cut-claims-damaged-chunks/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Rank: 3
Promise: docs/scheduling.md, "The ranks stay parked until their last cut counts. If ... the copy finds damage, they are cut again" (J49), and B17. `history` says "even a cut that wrote everything again was destroyed".
Trigger: One rank with 60 MB, two sites, a link of 4 MB/s, the default lease. The pilot gets 120 s of notice. Two seconds after the last cut is stored, bits flip in its files at east only, with size and mtime kept. `STAYS=1` has no notice, and damages a periodic cut.
Cause: Read from the code. The copy finds one bad chunk, and the next cut is `whole`. But `NodeCuts._reclaim`, and `known` in `NodeCuts._write` (it includes `_sizes`), claim the lost cut's chunks. A claim with a hold trusts any hash younger than `lease_s` (store/server/requests.py, `_hashed_within_s`), so the bad chunks that the copy had not reached are claimed. The second cut is destroyed too, and since it is `whole` the job is restarted.
Fix: After a cut was destroyed, claim with a fresh hash or not at all. Or let a server distrust its recent hashes once it has found damage.
Repeats: 2 of 2 under notice. CONTROL=1 flips nothing, and the job moves from its checkpoint.
27477069: Under notice it also loses the work, since it stopped the ranks at once (1 of 1).
With STAYS=1 (a periodic cut, no notice) both releases do right, 2 of 2 each. So it is no regression, but a hole in the new promise.
Found by: a model testing recent fixes
