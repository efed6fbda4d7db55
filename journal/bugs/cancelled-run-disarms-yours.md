# After a stopped run, overlapping runs overwrote each other's only copy

Found by a model that tried to break the fixes to fetching. Keeping a directory's record for a job that may be resumed had brought it in.

**Cause.** What `run` wrote became the user's only by the record being dropped, and a record with another job's entries was never dropped.

**Fix.** Each entry says whether `run` wrote it. Between `run` and any other job, the other's files count as the user's. That also protects an earlier
`fetch` from a later `run`, which 7f5d46f did not.

**Test.** `tests/client/test_appending.py`, `test_runs_that_overlap_keep_each_others_results_...`.
