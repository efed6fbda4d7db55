# With `--checkpoint files`, a restart loses what the program's buffers held at the marker

Found by a model testing real programs. After a hold, steps 481 to 500 of a Fortran model's series were in no file, and the job completed.

**Cause.** They were in libgfortran's buffer at the marker. The capture has no memory, and the restart begins after those steps. A kill under `mpiexec` loses them too.

**Fixed** for stdio, gfortran and Python, in each process that closes a marker or a file of its share (`pilot/files/buffers.py`). That is the one moment
that is known to belong with the rank's state. A rank that is flushed when it is stopped may be a step further on.

| Runtime | How |
|---|---|
| stdio | Each stream that no thread is using. `fflush(NULL)` would wait for one that reads stdin, and a forked child would write its parent's lines twice. |
| gfortran | `INQUIRE` and `FLUSH` for each open descriptor, which never meets the unit that is being closed. The library's calls that take locks are counted, and nothing is flushed while the thread holds another. |
| Python | The collector's list gives the file objects, once for each file. What a signal handler raises meanwhile is raised again in the program. |

Tried in a lab with a killed pilot: two Fortran ranks on libgfortran 12 and 16, with MPICH and Open MPI, and Python 3.13, also with a marker from h5py. Each series was that of an
uninterrupted run.

**The price**, by reading. A rank that runs ahead and closes another file before the capture may be flushed there, so that [a row comes twice](restart-repeats-lines.md).
One that closes a file in the middle of a row writes that row in two pieces. With `--restart-files`, only the set's own files cause a flush.

**Open** for C++ streams, HDF5 and other runtimes, and for what a process buffers after its last such close. The job's `reason` names the files that
may be affected, also where the program had flushed them, since nothing outside a runtime shows that its buffer is empty. It says nothing of stdout, which every rank has open.

| Try | Result |
|---|---|
| Switching buffers off, by `GFORTRAN_FORMATTED_BUFFER_SIZE=1` and `PYTHONUNBUFFERED=1` | Built, and it mended the case, at 2 µs a line. It was undone, since sound programs then [mixed their rows](python-lines-are-torn-in-a-shared-file.md) or [had half a row captured](restart-tears-rows-of-a-flushed-series.md). |
| libgfortran's flush of all units | Not built. It would wait for the lock that `CLOSE` holds, and it leaves out the units of `NEWUNIT`. |
| Wrapping Fortran's statements by a preloaded symbol | Not built. It would also catch the private copies of libgfortran in Python wheels, in every job. |
| A list of C++ streams | Not built. They have no lock, so a flush could race another thread's write. |
| Adding the file's next write to the capture | Not built. It would cut a record in two, and may not come before the next set. |

**Tests.** `tests/files/test_restart_sets.py`, from `test_what_stdio_holds_is_written_before_a_marker_counts` on, and `tests/known_issues/test_nodes.py`.
