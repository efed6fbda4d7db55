# A chain with side jobs runs through the upgrade, and all its later legs silently lack the files of the side jobs from before

Found by a model testing upgrades.

**How it showed.** Each leg submits a side job that writes `mean.N`, and then the next leg. The upgrade from `1d6c495b` came during leg 3. Leg 5 read only `mean.3`, and completed.

**Cause.** A leg takes the earlier side jobs from its submitter's `queue.beside`. A leg that an earlier release has started has none.

**Fix.** `earlier_releases_legs` walks back through such legs. The first job that this release gathers gets all their side jobs, and passes them on as usual. A side job that is removed meanwhile is kept for it.

The walk alone would not do for a side job that removes or rewrites a file of its leg. All files in an old leg's inputs are credited to the leg before it, so they look like later writes, which win. A file that is still the version with which the side job began is now no rival (`Tracked.began_with`).

**Cost.** One walk of each such chain, and one read of each side job's list of files. Their rows come after those that the old legs have appended to the same file.

**What remains.** [A removed leg ends the walk](removed-old-leg-hides-side-jobs.md). A side job that was removed before the upgrade is gone.

**Test.** `test_later_jobs_get_the_side_jobs_and_lack_the_checkpoints_from_before_the_upgrade`, in `tests/upgrade/test_half_done_chains.py`.
