# An old log that a script printed or edited passed the success check

What was left of [unpacked-log-passes-without-mpi-init](unpacked-log-passes-without-mpi-init.md), and the sixth bug of its kind.

**How it showed.** `sed 's/^/last leg: /' last > log; srun ./model >> log` completed although the model had failed. So did `echo waiting for NORMAL END; ./model`.

**Cause.** The check counted any words unless it could recognise them as a copy: by equal bytes, by a tail, by a date, by an archive member's name. Each edit of a log was a new way round it.

**Fix.** The doubt now falls the other way, and no content is compared. *The model* is any process that has called `MPI_Init`.

1. Only what is written after the model's start counts. In a batch script the start is its first step, and with no MPI it is the end of `before`.
2. If the job had read an old log with the text, the model itself must have written or printed that text. Otherwise the job fails, and names that log.

| How the model's own words are known | Why that way |
|---|---|
| In a file: the record of each write says whether its process has begun MPI (`native/image/model.c`). | A span of time would not do. One rank's script may run `cat old >> log` while another rank's model still runs. |
| In a rank's output: from `MPI_Init` until the rank's script first waits for a child after `MPI_Finalize`. | Fortran and C flush their last lines at exit, after `MPI_Finalize` and after any `atexit` hook. |
| In a step's output: the same two marks travel among the pieces, and the lead searches between them. | `srun ./model \| tee log` writes the log from another process, perhaps after the step has ended. |

An old log is a file that the job was given and has read, that is text, and that is no program (`#!`, or a source file's suffix). Archives are searched as streams, with no limit on their size, since the job has itself read
them. That happens only if the model's own words were not found. A program with an unknown suffix, or an archive that Python cannot open, can make the job fail, but never pass.

| Rejected | Why |
|---|---|
| Counting only the model's own writes | `./model \| tee log`, `cp run/log .` and `./model && echo OK` are ordinary. |
| Never counting what `cat`, `sed` or `tee` write | The same. |
| Doubting only logs that were read after the start | Only a file's first read is known, and `old=$(tail -1 last)` needs no second one. |
| Following the words from process to process | It needs every read of every pipe. |

**What fails though it is true.** A model without MPI in a job that has read an old log, and one that runs in a rank's script before a tool with MPI. The last is the same in every visible way as `echo waiting for NORMAL END; ./model`.

**What counts by design.** Words that a script makes up after the start. That is how `./model && echo OK` works.

**Older jobs.** Their processes mark no writes, so they keep the comparison of bytes (`pilot/lead/copies.py`).

**Test.** `tests/pilot/test_success_after_mpi_init.py`.
