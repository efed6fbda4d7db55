# `run` moves a site's copy of a dataset aside

Open. No file is lost and `run` names the new place, but the site lacks the dataset, for every user, until it is moved back.

With a site's copy at `data/era` in the input directory, a job runs `mv data old; echo text > data`. `run` exits with status 0. The copy is then at `data.yours/era`, and `old` is empty.

The job may rename `data`, which is an input and no part of the dataset. The write-back knows nothing of datasets, so it takes the folder for one of the user's that is in the way.
A fix would fail a job that renames a folder above a dataset, as one that changes the dataset fails.

**Test.** `tests/known_issues/test_datasets.py`.
