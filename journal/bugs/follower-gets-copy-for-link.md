# A job links `current` to a folder in a linked scratch area, and the job that follows gets a copy instead, so its writes miss the scratch area

Found by a model testing chains and connectors.

**How it showed.** `scratch` is a link to a folder outside. The first job runs `ln -s scratch/run1 current`, the second writes
`current/restart`, and the third reads `scratch/run1/restart`. The third job reads day 0, and the scratch area keeps day 0. The link becomes
`current.yours`, and two sound jobs read `FAILED` for a second writer that does not exist.

**Cause.** A link was kept only if it ended inside the directory, a rule that was made for `--input-from`.

**Fix.** A follower now takes each entry as it is, at its absolute path, whatever its type. See [the design](../merging-followed-jobs.md).

**Test.** The random graphs of `tests/store/test_following.py` and `tests/end_to_end/test_job_graphs.py`.
