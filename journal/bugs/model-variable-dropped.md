# model-variable-dropped

Found by a model reviewing the manual's caveats. `TEMP=15`, `FLUX_SCHEME=bulk`, `N_PASS=3` and a commit hash never reached the job, which took its defaults and completed.

**Cause.** Whole prefixes and everyday names counted as the machine's. A secret was noticed only if a program or script held its name.

**Fix.** The list has the names that logins, queues and launchers really set; `TEMP`, `HOST` and the like stay only with a login's kind of value. A small number is no secret. The command and small text inputs are searched for secrets' names, and `getenv` of one fails the job. `AWS_*` is exempt there, as NetCDF and HDF5 name those keys. A placeholder value was rejected: `atoi` would read it as 0. A name that bash builds from pieces is still not seen, since it does not call `getenv`.

**Test.** `tests/programs/test_environment.py`.
