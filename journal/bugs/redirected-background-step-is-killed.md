# A background step with redirected output was killed half way

Found by a model testing programs. After `exec >log 2>&1; gzip result &` the job completed with the file cut short, and said nothing.

**Cause.** Only the pipes of its output [said when a rank had ended](background-step-is-killed-half-way.md). MPICH's `mpiexec` also waits for what has inherited its other descriptors.

**First fix** (`pilot/image/leftovers.py`). A rank, or the `after` step, then waits for its orphans too: for `patience_s`, and up to 10 times that while they compute. Time in which they are
parked or have no lease does not count, and an image keeps the time so far, so that moves cannot make the wait endless. What is killed at the job's end is named in `reason`.
A refused cut ends the wait, and fails no job.

**First try.** It waited in every job, for up to an hour. A model that tried to break it found that a monitor then failed a finished job at `--max-time`, and that with no image the wait began
again on each pilot. So there is no wait with `--max-time`, with `--checkpoint files` or after two restarts from one point, nor under Open MPI, whose launcher has none. That model also found
that a step which sets its title was missed. An orphan of no known rank now counts, unless `before` ran on its node.

**Cost.** A job that leaves a monitor running ends 90 s later, or 15 minutes later if the monitor is busy.

**That left** a step that outlasted the wait, or got none, in a job that completed.

**Closed.** Every such process is now [waited for, and one that outlasts `--linger` fails the job](../background-processes.md).

**Tests.** `tests/image/test_background.py`.
