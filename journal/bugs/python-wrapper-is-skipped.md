# python-wrapper-is-skipped

Found by a model testing real programs and travelling software. A wrapper called `python3` never ran, so its variables and `-O` were lost.

**Cause.** Any such script was taken for a chooser like pyenv's.

**Fix.** The probe reports its command line and environment. A wrapper that changes either travels and runs. Applying the difference at each exec was rejected: it would undo a script's own changes to `PYTHONPATH`.

**Test.** `tests/end_to_end/test_submitters_files.py`.
