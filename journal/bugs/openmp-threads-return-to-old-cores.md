# openmp-threads-return-to-old-cores

Found by a model following earlier testers' leads. With `OMP_PROC_BIND`, a new thread was bound to a core of the old pilot.

**Cause.** libgomp keeps the places that it found at its start. Also, only a restored rank's first process was bound to its cores.

**Fix.** All of a restored rank's processes are bound. In those, a set that names any other core gives way to the rank's own, in thread attributes and the `setaffinity` calls.

**Test.** `tests/image/test_families.py`.
