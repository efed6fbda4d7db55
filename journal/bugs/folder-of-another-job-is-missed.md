# A job found no folder that another had made, and read COMPLETED

**Fixed.** Found by a model testing the clients.

**How it showed.** `obs/*.nc` matched nothing, though an unordered job had made `obs/argo.nc`.

**Cause.** The vain look was for the folder, and folders were not recorded as writes.

**Fix.** Each new folder is recorded under its path, with the time at which it was made. A job that then made the folder itself passes.

**Test.** `tests/end_to_end/test_stale_names.py`.
