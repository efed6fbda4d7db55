# In a diamond of dependencies, the join fails if one branch has rewritten a file that the first job made

Found by a model testing chains and connectors.

**How it showed.** A writes `restart`. B and C follow A, and only B rewrites the file. D follows B and C. D fails with "job 2 and job 3 each
give it a different restart". The advice to use `members/{from}` cannot be followed with a dependency.

**Cause.** A file that one branch only passed on counted as its change, so the join saw two rivals.

**Fix.** A job's change is now the difference between its own inputs and its result, and each write is applied once. See [the
design](../merging-followed-jobs.md).

**Test.** The random graphs of `tests/store/test_following.py` and `tests/end_to_end/test_job_graphs.py`.
