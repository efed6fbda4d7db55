# conda-activate-runs-sites-python

Found by a model following earlier testers' leads. After `conda activate sci`, `python3` was the site's.

**Cause.** The named environment never went, and a node replaced its missing `python3`.

**Fix.** An activated environment is looked up where conda would, and goes. If it is not found, the node fails the job instead of replacing the command.

**Test.** `tests/programs/test_scripts.py`, `tests/end_to_end/test_submitters_files.py`.
