# Fetching a second job into the submitted directory dropped the first one's rows

Found by a model that tried the leads about the clients. Two jobs ran `[ -f t ] || echo header > t; echo row >> t`. After `fetch 1 .` and `fetch 2 .`, only the second row was left, with no note.

**Cause.** A file that any earlier fetch had written was replaced. But the second job had never seen that file, and would have added to it if it had.

**Fix.** In the submitted directory, what another job wrote since the submission counts as the user's, as it did between runs, so it becomes `t.yours`.
A `rerun` still replaces the results of the jobs that it repeats, which its status now lists.

**Tried and rejected.** Merging the two tables. A job that guards its header makes the same writes as one that means to start afresh, and only a failed `stat`
differs, which `[ -f t ] && rm t` makes too. Keeping the file only if the job both wrote and appended: `open(t, "a" if exists(t) else "w")` never appends.

**Test.** `tests/cli/test_paths.py`, `test_jobs_that_did_not_see_each_other_...`.
