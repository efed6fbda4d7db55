# sites-path-fails-a-command-search

Found by a model testing real programs and travelling software. `command -v` of an optional tool failed the job.

**Cause.** Folders of the site's `PATH` were judged as the submitter's.

**Fix.** Where the survey cannot tell, a name in such a folder is absent.

**Test.** `tests/programs/test_judging.py`.
