# venv-named-env-is-empty

Found by a model testing real programs and travelling software. A virtual environment called `.env` arrived with no packages.

**Cause.** Every path below `.env` counted as a secret.

**Fix.** A `.env` that holds `pyvenv.cfg` or `conda-meta` is no secret, and a folder that `--bring` names goes wherever it lies.

**Test.** `tests/end_to_end/test_submitters_files.py`.
