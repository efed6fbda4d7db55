# Two side jobs write one file in turn, and the next leg silently reads the earlier version

Found by a model testing chains with delivery, branches and reruns. A leg submits a quick and a full estimate, which both write `bias.nc`. The full one writes after the quick one has ended, and both end while leg 2 runs.

**How it showed.** It reads the quick one's, and completes.

**Cause,** as the code then stood. `Merge.run` in `store/tree_follow.py` drops every clash with a job that nobody has named. That is meant to keep a leg's version, but it also keeps that of the side job which was merged first.

**Fix.** `Lineage.side_jobs` records the jobs that no leg has named. Between two of those the later write stays, as in a shared directory. A named job's version still stays, or else a driver's independent pipelines would read each other's files.

**Test.** `test_of_two_side_jobs_versions_the_later_stays` in `tests/store/test_following.py`.
