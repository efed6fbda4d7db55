# A directory of a container's image passed for one that had been replaced

**Fixed.** Found by a model testing the newest fixes.

**How it showed.** The first write after `sbatch` made the job read `FAILED`. No release had this.

**Cause.** overlayfs copies a directory up at its first change, which gives it a new time of birth.

**Fix.** On an overlay, the submission has it copied up first, with a `chown` that changes nothing. Leaving the time out there would miss a directory that is made anew with the same inode.

**Test.** `tests/client/test_workflow_queue.py`.
