# With `--checkpoint files`, a restart loses what the program's buffers held at the marker

Found by a model testing real programs. After a hold, steps 481 to 500 of a Fortran model's series were in no file, and the job completed.

**Cause.** They were in libgfortran's buffer at the marker. The capture has no memory, and the restart begins after those steps. A kill under `mpiexec` loses them too.

**Fixed** for stdio in the process that closes a marker, which is told to flush first (`native/files/streams.c`). `fflush(NULL)` would wait for a thread that reads
stdin, and in a forked child would write the parent's lines twice. The test is `test_what_stdio_holds_is_written_before_a_marker_counts` in `tests/files/test_restart_sets.py`.

**Was open** for all other buffers, but no longer silent for files. After a restart the job's `reason` names the outputs that were open at the marker
(`test_a_restart_names_the_open_files_whose_buffers_may_be_lost`). It does so also where they had been flushed, since nothing outside a runtime shows that its
buffer is empty. It says nothing of stdout, or of an input to which nothing had been appended yet.

| Try | Result |
|---|---|
| Switching buffers off, by `GFORTRAN_FORMATTED_BUFFER_SIZE=1` and `PYTHONUNBUFFERED=1` | Built, and it mended the case, at 2 µs a line. It was undone, since sound programs then [mixed their rows](python-lines-are-torn-in-a-shared-file.md) or [had half a row captured](restart-tears-rows-of-a-flushed-series.md). |
| Calling libgfortran's flush at the marker | Not built. `close` holds its unit's lock, so it would deadlock, and other ranks are stopped at any instruction. |
| Adding the file's next write to the capture | Not built. It would cut a record in two, and may not come before the next set. |

## The flush that was built and undone

Each process that closed a marker or a likely restart file flushed stdio, gfortran and Python. For gfortran it called `INQUIRE` and `FLUSH` for each descriptor,
and counted the library's locks so as not to wait for its own. For Python it searched the collector's list for file objects. In a lab with a killed pilot that
mended the case, on libgfortran 12 and 16 and on Python 3.13. Models that tried to break it then found six bugs, of which five needed no fault:

- [marker-flush-keeps-python-objects-alive](marker-flush-keeps-python-objects-alive.md)
- [marker-flush-runs-python-out-of-memory](marker-flush-runs-python-out-of-memory.md)
- [close-of-any-file-tears-shared-rows](close-of-any-file-tears-shared-rows.md)
- [restart-doubles-rows-of-a-rank-ahead](restart-doubles-rows-of-a-rank-ahead.md)
- [marker-flush-deadlocks-fortran-threads](marker-flush-deadlocks-fortran-threads.md)
- [derived-type-write-hangs-fortran-exit](derived-type-write-hangs-fortran-exit.md)

A narrower version passed the first five cases. The sixth showed that counting another library's locks is not sound, and a hang or a wrong byte with no fault is
worse than this bug. So all of it was taken out.

**Closed** by [deleting the restart markers](../markers-are-deleted.md). A job with `--checkpoint files` is now cut only between steps, and a lost step runs again from its start.
The tests of the markers went with them; `tests/pilot/test_scripts_at_random.py` and `test_between_steps.py` take their place.
