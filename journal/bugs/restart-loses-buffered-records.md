# With `--checkpoint files`, a restart loses what the program's buffers held at the marker

Found by a model testing real programs. After a hold, steps 481 to 500 of a Fortran model's series were in no file, and the job completed.

**Cause.** They were in libgfortran's buffer at the marker. The capture has no memory, and the restart begins after those steps. A kill under `mpiexec` loses them too.

**Fixed** for stdio in the process that closes a marker, which is told to flush first (`native/files/streams.c`). `fflush(NULL)` would wait for a thread that reads
stdin, and in a forked child would write the parent's lines twice. The test is `test_what_stdio_holds_is_written_before_a_marker_counts` in `tests/files/test_restart_sets.py`.

**Open** for all other buffers.

| Try | Result |
|---|---|
| Switching buffers off, by `GFORTRAN_FORMATTED_BUFFER_SIZE=1` and `PYTHONUNBUFFERED=1` | Built, and it mended the case, at 2 µs a line. It was undone, since sound programs then [mixed their rows](python-lines-are-torn-in-a-shared-file.md) or [had half a row captured](restart-tears-rows-of-a-flushed-series.md). |
| Calling libgfortran's flush at the marker | Not built. `close` holds its unit's lock, so it would deadlock, and other ranks are stopped at any instruction. |
| Adding the file's next write to the capture | Not built. It would cut a record in two, and may not come before the next set. |

**Test.** `tests/known_issues/test_nodes.py`.
