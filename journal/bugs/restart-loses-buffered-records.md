# With `--checkpoint files`, a restart lost lines of a Fortran model's series

Found by a model testing real programs. After a hold, steps 481 to 500 were in no file, and the job completed.

**Cause.** They were in libgfortran's buffer at the marker. The capture has no memory, and the restart begins after those steps.

**Fix.** In this mode gfortran's formatted files and Python's stdout get no buffer, by their own variables. A process that closes a marker is told to flush
its stdio first (`native/files/streams.c`). [restart-loses-buffered-bytes](restart-loses-buffered-bytes.md) remains.

**Cost.** A million formatted lines take 5.1 s to write in place of 2.9, and 3.0 s to read in place of 1.3. One run each, on a loaded machine.

**Rejected.** Calling libgfortran's own flush at the marker would deadlock, since `close` holds its unit's lock. `fflush(NULL)` waits for a thread that reads stdin, and
in a forked child would write the parent's lines twice.

**Test.** `tests/files/test_restart_sets.py`, `test_what_stdio_holds_is_written_before_a_marker_counts` and the two after it.
