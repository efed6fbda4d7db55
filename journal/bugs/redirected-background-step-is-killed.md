# A background step with redirected output was killed half way

Found by a model testing programs. After `exec >log 2>&1; gzip result &` the job completed with the file cut short, and said nothing.

**Cause.** Only the pipes of its output [said when a rank had ended](background-step-is-killed-half-way.md). MPICH's `mpiexec` also waits for what has inherited its other descriptors.

**Fix** (`pilot/image/leftovers.py`). A rank, or the `after` step, then waits for its orphans too: for `patience_s`, and up to 40 times that while they compute. Time in which they are
parked or have no lease does not count, and an image keeps the time so far, so that moves cannot make the wait endless. What is killed at the job's end is named in `reason`.
An obstacle to a cut fails no job during that wait, since a short job would have ended by then.

**Cost.** A job that leaves a monitor running ends 90 s later, or an hour later if the monitor is busy.

**Open** for a step that outlasts the wait. Waiting for ever, as that `mpiexec` does, would hang every job that leaves a monitor running, and those complete today, as under Open MPI.

**Tests.** `tests/image/test_scripts.py`; `tests/known_issues/test_nodes.py` for what is open.
