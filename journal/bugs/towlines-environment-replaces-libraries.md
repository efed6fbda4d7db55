# towlines-environment-replaces-libraries

Found by a model testing real programs and travelling software. With Towline installed in a conda environment, jobs got that environment's BLAS.

**Cause.** The `lib` folder of the prefix that holds the `mpich` wheel came first on every rank's path.

**Fix.** `lib1` is a folder of links to the wheel's recorded files. A job's own entry for that prefix is no longer rewritten to `lib1`. A first try compared the name of each recorded file's parent with `lib`; the record says `../..`, so it found no MPICH at all.

**Test.** `tests/programs/test_own_mpich.py`.
