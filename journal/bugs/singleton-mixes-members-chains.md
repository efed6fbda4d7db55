# Members with templates each submit their next leg with `singleton`, and each leg silently gets the other members' lines

Found by a model testing chains with delivery, branches and reruns. `towline submit --array 1-2 --template namelist leg.sh`, where the script appends to `series` and calls `sbatch -d singleton leg.sh`.

**How it showed.** Such as `member1 member2 member2 member1`, and all jobs complete. By reading, a restart file that each rewrites fails the legs instead.

**Cause,** as the code then stood. `QueueCalls._followed` in `coordinator/state/queue_calls.py` keeps `singleton` within a branch, but not within a member that has a template. So a leg follows all members, and their changes are merged.

**Fix.** `QueueJob.filled_for` records the member with templates that began a chain, and a script's `singleton` passes over the chains of other members. Legs that an earlier release made lack that record.

**Test.** `test_singleton_keeps_the_chains_of_members_with_templates_apart` in `tests/end_to_end/test_chains_run_again.py`.

**For users.** If members with templates submitted their next legs with `singleton`, check their appended files for other members' lines.
