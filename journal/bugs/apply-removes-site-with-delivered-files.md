# `towline apply` took out the site that held the only copy of a running job's delivered file, and that job then hung

Found by a model testing the operator's side. The job blocked as soon as it read its file, and `fetch` failed with "c has no store", naming no file.

**Cause.** The check counted only the holders of roots. The stores drop delivered files, and checkpoints name them by their place.

**Fix.** `apply` refuses to take out a site while a job that delivers there, or a branch of one, has not ended. A read at a site that has left names the file.

Ended jobs do not hold a site: their delivered files are in the user's keeping, stay where they are, and `fetch` fails with their names.

**Cost.** A job holds the site even if it has delivered nothing yet.

**Not covered, by reading.** If a site is declared gone for good, or
taken out by hand, a job that reads such a file waits as it does for a site that is out of reach.

**Test.** The last in `tests/coordinator/test_store_check.py`. The case ended by fetching with the refused edit still in its `deployment.toml`, so it was rerun with the edit undone, as the refusal says.
