# A job replaces the output folder with a link to a new one, and the job that follows writes to a plain folder instead

Found by a model testing chains and connectors.

**How it showed.** The first job runs `mv out out.1990; mkdir out.1991; ln -s out.1991 out`. The second has `afterok` on it, and writes
`out/history`. `out` is still a folder, `out.1991` stays empty, and both jobs complete.

**Cause.** A link found no room where the follower had a folder, though the earlier job had removed that.

**Fix.** A follower now takes each entry as it is, at its absolute path, whatever its type. See [the design](../merging-followed-jobs.md).

**Test.** The random graphs of `tests/store/test_following.py` and `tests/end_to_end/test_job_graphs.py`.
