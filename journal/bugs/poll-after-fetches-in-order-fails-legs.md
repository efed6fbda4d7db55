# If you fetch two legs of the stand-ins in their order before a poll, both read FAILED

**Open.** `tests/known_issues/cases/poll-after-fetches-in-order-fails-legs/` shows it.

Kind: sound job fails
Rank: 2
Area: Chains
Promise: W9 and `docs/workflows.md`: a job reads `FAILED` only if another job wrote its file "meanwhile".
Trigger: Two jobs of the stand-ins rewrite a restart file, the second with `afterok` on the first. The user runs `towline fetch` of the first while the second runs, later of the second, both to the directory, and then `sacct`.
Expected: Both read `COMPLETED`.
Got: The first reads `FAILED`, "it wrote restart, which another job or program also wrote", and leaves `restart.job-2`. The second reads `FAILED` because of `afterok`.
Cause: `_Marks.follower_that_brought` in `client/fetching/receipts.py` gives 0 if the job's own fetch came first, so `_plan` in `destination.py` does not spare what a follower's fetch has written since.
Repeats: every time
Control: Passes if only the second is fetched.
Avoid: Run `squeue` before you fetch.
Made by: no fix. 6d703730 mended only the fetch of the second alone, and 712c60c1 does the same.
Found by: a model testing the newest fixes

No fix was tried.
