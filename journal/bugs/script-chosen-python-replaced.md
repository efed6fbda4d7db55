# script-chosen-python-replaced

Found by a model testing real programs and travelling software. `export PATH=$HOME/envs/sci/bin:$PATH` ran the site's Python.

**Cause.** Commands were sought in unexpanded words and only on the submitter's `PATH`. A node replaced any missing command with the site's.

**Fix.** `programs/shell_text.py` expands variables, follows sourced files and collects `PATH` folders. A node replaces only system commands and those that are always the site's. `--bring` of a Python brings its environment, so the printed remedy works.

**Test.** `tests/end_to_end/test_submitters_files.py`, `tests/programs/test_scripts.py`.
