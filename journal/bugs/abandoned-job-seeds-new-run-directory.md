# A deleted trial's restart file came into a new directory of the same name

**Fixed.** Found by a model testing the clients and connectors.

**How it showed.** After `rm -rf run; cp -r template run`, the old job's files arrived there, and the new experiment started from them.

**Cause.** The stand-ins knew a directory only by its path.

**Fix.** An entry records the inode and time of birth of the directory and of those above it on its file system. If one of those above is still the same and the directory is not, it is gone for good: the job reads `FAILED`, and is no rival of later jobs. If none can be recognised, the file system is away, and the job waits.

**Test.** `tests/end_to_end/test_stand_ins.py` and `tests/client/test_workflow_queue.py`.

**Rejected.** Giving up whenever the parent exists would give up on `/scratch/run` while `/scratch` is a bare mount point. A file system that gives other inode numbers after each mount, as some of FUSE do, leaves the job `COMPLETING` until `scancel`. Without times of birth, a directory that is replaced between two polls and gets the same inode is not noticed.
