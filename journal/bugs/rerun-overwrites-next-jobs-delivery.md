# A rerun overwrites the delivered file of the job that was submitted just after its first try

**Fixed.** `test_a_chains_rerun_spares_the_job_whose_id_follows_the_chains` in `tests/store/test_delivery_seals.py` shows it.

Kind: lost data
Rank: 2
Area: Delivery
Promise: `docs/delivery.md`, "Nothing else is overwritten"
Trigger: Job 1 delivers `r.nc`, and the user moves it away. Job 2, which has nothing to do with it, delivers its own `r.nc` to the same place. The user reruns job 1.
Expected: The rerun pauses, since a file is in the way.
Got: The rerun completes, and job 2's file is replaced.
Cause: `replaces_deliveries_of` is made by `spans_of`, whose spans leave out their ends. `_take_over_repeated` in `store/server/delivery/judging.py` and `UnlistedDeliveries.at` read each end as a member.
Repeats: every time
Made by: d0993019, which lets a rerun replace later legs' files
Found by: a model fixing `removed-leg-blocks-reruns-delivery`

**Fix.** Both leave the end out. The trigger was run on the real system before and after. The change in `UnlistedDeliveries.at`, which concerns only jobs of an earlier release, has no test of its own.

**The same mistake elsewhere.** `_takers` in `coordinator/state/removed_side_jobs.py` reads `beside` and `failed_beside` in that way, so the side job with the next id may be kept longer, or its removal put off, for a chain that does not want it. That was seen only in the code. It errs towards keeping data, and was left.
