# A leg delivered its restart file to its own directory before the upgrade, and the next leg stays `paused` because that file is in the way

**Open.** `tests/known_issues/cases/delivered-file-blocks-follower-after-upgrade/` shows it.

Kind: broken promise
Rank: 3
Area: Upgrade
Promise: `docs/delivery.md`: a rerun may replace a delivered file, and so may a job that takes it from the very place where it was delivered.
Trigger: A delivering job completes under `1d6c495b`. After the upgrade a job from that directory rewrites the file. A `rerun` of the first job meets the same.
Expected: The file is replaced, and the job completes.
Got: `paused`: "Something that the job has not delivered is in the way".
Cause: The release deleted a completed job's ledger, and `Judge._take_over` excuses that only for a file that came from another job.
Repeats: 3 of 3
Control: If this release ran the first leg, the second completes.
Avoid: Move the file that the reason names.
Made by: no fix
Found by: a model testing upgrades and restores
