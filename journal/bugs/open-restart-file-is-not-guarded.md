# A torn set counted if its data file stayed open

Found by a model testing `--checkpoint files`. A rank overwrote its open restart file before a slow rank had finished, and the job resumed with a
wrong sum.

**Cause.** A file joined a share only when it was closed.

**Fix.** At its last marker, a rank's share also takes the changed files that the marker's writer, or a process that started it, has open for writing.
The log does not say which rank wrote, so `/proc` is asked. The cost: an open status file that is rewritten just after the marker now spoils the set
unless `--restart-files` is given. Jobs that an earlier release launched keep the old rule.

**Tried and rejected.** Sealing all of a node's open files at each marker: the slow rank's marker would seal the fast rank's file again, and wipe out
the harm.

**Test.** `tests/files/test_restart_sets.py`, `test_a_file_that_stays_open_belongs_to_its_ranks_share`.
