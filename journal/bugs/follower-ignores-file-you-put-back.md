# The user moves a saved restart file back after a failed leg, and the job with `afterany` reads the failed leg's file instead

Found by a model testing chains and connectors.

**How it showed.** A leg spoils `restart` and fails. The user fetches it, runs `mv restart.saved restart`, and submits a script with
`afterany` on that leg. It reads the spoilt file, and completes.

**Cause.** Dates decided whose file was later, and `mv` keeps them.

**Fix.** The submission says whose changes the directory has had, and those are not applied again. If the job has not been fetched, nothing
shows which came first, so the follower fails and says to fetch it. See [the design](../merging-followed-jobs.md).

**Test.** `test_an_old_file_that_was_moved_into_place_needs_a_fetch_first`, in `tests/store/test_following.py`.
