# A table that was away for one fetch got rows twice once it was back

Found by a model that tried to break the fix of [refetch-drops-other-jobs-rows](refetch-drops-other-jobs-rows.md), which brought it in.

**Cause.** The fetch that made the table anew marked the other jobs' rows as due, and their fetches looked for them only in the submitted part.

**Fix.** If the file has more bytes than the fetches since then explain, and enough for the job's rows, all of it is searched.

**Rejected.** Always searching all of it: jobs with equal rows would take each other's for their own.

**Test.** `tests/client/test_appending.py`, `test_a_table_that_was_only_away_...`.
