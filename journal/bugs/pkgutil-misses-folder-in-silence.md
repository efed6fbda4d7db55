# `pkgutil.iter_modules` left out `high-res` and `2020_run`

Found by a model that tried to break the fixes. The job completed on the other experiments.

**Cause.** `pkgutil`'s listing is not checked, on the ground that all modules travel. Packages whose names are no identifiers did not.

**Fix.** The modules of any folder with an `__init__.py` travel. Its other files do not, since such a folder may be a whole repository.

**Test.** `tests/end_to_end/test_submitters_files.py`, `test_packages_of_any_name_...`.
