# The user makes a flag again that a job has used up, and the job that follows does not see it

Found by a model testing chains and connectors.

**How it showed.** A job removes the empty file `cold-start`. After its end the user makes that file anew, and submits a script with
`afterok` on it. It starts warm, and completes.

**Cause.** A removal was applied to any file of equal content.

**Fix.** A file that is not the one which the job started from, and is newer than the removal, stays. See [the
design](../merging-followed-jobs.md).

**Test.** `test_what_the_user_has_written_since_stays_and_gets_later_lines`, in `tests/store/test_following.py`.
