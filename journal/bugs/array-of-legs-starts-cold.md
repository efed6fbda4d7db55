# Legs that are written as `--array=1-3%1` each start cold, without the files of the leg before

Found by a model testing chains and connectors.

**How it showed.** A script with `#SBATCH --array=1-3%1` goes on from its restart file. Each ends at day 30, all complete, and nothing
warns.

**Cause.** `%1` became only a limit, and each member kept the inputs of the submission.

**Fix.** The coordinator lets each member follow the one before with `afterany`, and wait past one that is cancelled. Towline's own
`--array`, templates and separate directories keep the mere limit. See [the design](../merging-followed-jobs.md).

**Test.** `test_members_of_a_scripts_own_array_that_run_in_turn_go_on_from_each_other`, in `tests/end_to_end/test_followers.py`, and the
next.
