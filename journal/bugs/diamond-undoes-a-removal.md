# In a diamond of dependencies, the join gets back a file that one branch has removed

Found by a model testing chains and connectors.

**How it showed.** A makes two files. B and C follow A, and B removes one of the files. D follows B and C. D reads the removed file too, and
all four jobs complete.

**Cause.** All that a job had been given counted as its own change, so the other branch gave the file again.

**Fix.** A job's change is now the difference between its own inputs and its result, and each write is applied once. See [the
design](../merging-followed-jobs.md).

**Test.** The random graphs of `tests/store/test_following.py` and `tests/end_to_end/test_job_graphs.py`.
