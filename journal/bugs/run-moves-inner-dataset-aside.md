# `run` moved a site's copy of a dataset aside

**How it showed.** With a site's copy at `data/era` in the input directory, a job ran `mv data old; echo text > data`. `run` exited with status 0. The copy was then at `data.yours/era`, so the site lacked the dataset for every user.

**Cause.** The job may rename `data`, which is an input and no part of the dataset. The write-back knew nothing of datasets, so it took the folder for one of the user's that was in the way.

**Fix.** Before a fetch changes anything, it looks whether its plan removes or replaces a copy that `deployment.toml` lists, or a folder or link on the way to one (`client/fetching/site_copies.py`). If so it is refused, and the job
can be fetched to another directory.

**Rejected.** Failing the job at the rename. That misses a job that did not name the dataset, and one that is fetched into that directory from elsewhere.

**Test.** `tests/client/test_site_copies.py`.
