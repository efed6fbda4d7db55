# conda-forge's `ncgen` and `ncdump` failed the job over `ENV/ssl/openssl.cnf`

A lead of a model testing unchanged programs, which met it with ESMF. Reproduced with conda-forge's `libnetcdf`.

**Cause.** NetCDF starts libcurl, whose OpenSSL reads its settings. In a conda environment they lie in `ssl`, which is no part of an installation that goes
with a job. The same file under `/etc` or `/usr` already counted as the machine's.

**Fix.** It counts as the machine's anywhere, so OpenSSL takes its defaults. Bringing the folder was not chosen, since such folders hold private keys.
A job that does use the environment's certificates still fails, and names the file to bring.

**Test.** `test_the_settings_of_an_environments_openssl_are_the_machines` in `tests/end_to_end/test_left_behind.py`.
