# `CASE_KEY` never reached a package on `PYTHONPATH`

Found by a model that ran real models and run scripts.

**Cause.** Only modules beside the script were searched for the names of held-back variables, and Python does not call `getenv`.

**Fix.** The packages that the job imports are searched too, if they are on `PYTHONPATH` or were installed from a folder or a repository. Searching all of an environment was dropped: it takes seconds, and any cloud library names the usual tokens, so ordinary jobs would be refused. For a package from an index, see [indexed-package-misses-variable](indexed-package-misses-variable.md).

**Test.** `tests/programs/test_scripts.py`, `test_a_secret_that_an_own_package_names_...`.
