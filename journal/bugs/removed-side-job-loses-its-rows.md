# The user fetches and removes a completed side job, and the chain's later legs silently lack its changes

Found by a model testing chains with delivery, branches and reruns. A side job appends a row and completes. While leg 2 runs, the user fetches it to the directory and removes it.

**How it showed.** `removed 2`. Leg 3 reads the table without the row, and completes.

**Cause,** as the code then stood. `Dependencies._find_givers` protects side jobs only once a job is being gathered. `_side_jobs` in `coordinator/state/followed.py` passes over those that are gone.

**Fix.** `refuse_removal_of_side_jobs` in `coordinator/state/legs.py` keeps a completed side job while a waiting job is to get it, or a leg that lacks it may yet submit another. A failed one is kept only for its rerun's sake.

Refusing while any job beside it runs was rejected, since none of a driver's independent jobs could then be removed before the last has ended. So a job counts as a leg if a call of its has been reported, it has its submitter's name, or its script names `sbatch` or `qsub`. A leg of another name that submits only through a helper script is not seen until that call is reported.

That guess erred both ways, and [has been replaced](side-job-is-removed-before-helper-submits.md).
