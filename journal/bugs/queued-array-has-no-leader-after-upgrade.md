# An array waits in the queue through the upgrade, no member then has `SLURM_JOB_ID` equal to `SLURM_ARRAY_JOB_ID`, and all complete without the work of that member

**Open.** `tests/known_issues/cases/queued-array-has-no-leader-after-upgrade/` shows it.

Kind: wrong answer
Rank: 2
Area: Upgrade
Promise: UP1, UP5 and B13: an upgrade loses no work and needs no other step, and nothing gives a wrong answer in silence.
Trigger: `1d6c495b` has accepted an array whose script picks one member by `[ $SLURM_JOB_ID = $SLURM_ARRAY_JOB_ID ]`. Its first member starts after the upgrade.
Expected: One member passes the test, as under Slurm and under either release alone.
Got: None does, and every member is `completed`.
Cause: `known_id` in `batch/variables.py` gives the first member another id if its level is 6 and `shared_id` is None. Only this release's client sets `shared_id`, while the level is fixed at the first launch. By reading, a `rerun` of such a member is hit too.
Repeats: 3 of 3
Control: This release submits the array, and one member is the leader.
Avoid: Cancel such an array, and submit it again after the upgrade.
Made by: the fix of `first-member-continues-from-another-member`
Found by: a model testing upgrades and restores
