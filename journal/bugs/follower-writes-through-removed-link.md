# A job replaces a link to shared data with a private copy, and the job that follows overwrites the shared data instead of the copy

Found by a model testing chains and connectors.

**How it showed.** `data` is a link to a reference folder. The first job runs `cp -rL data copy; rm data; mv copy data`. The second has
`afterok` on it, and rewrites `data/grid`. The reference folder's `grid` is replaced, and its old content is left as `grid.yours`. The job
reads `FAILED` for a second writer that does not exist. A new file goes to the reference folder too, and then the job reads `COMPLETED`.

**Cause.** The join went through the follower's own link, though the earlier job had replaced that.

**Fix.** A follower now takes each entry as it is, at its absolute path, whatever its type. See [the design](../merging-followed-jobs.md).

**Test.** The random graphs of `tests/store/test_following.py` and `tests/end_to_end/test_job_graphs.py`.
