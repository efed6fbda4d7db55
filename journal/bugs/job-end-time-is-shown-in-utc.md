# In a job, `squeue` and `scontrol` printed dates in UTC, so a script thought that its time was up

**Found by** a model testing batch scripts. With `TZ=CET-1`, a script that compared its end time with `date` ran no segment, and completed.

**Cause.** The proxy formats the answer, and used `gmtime`.

**Fix.** The job's row holds Unix times. If the answer would show one, the stand-in first runs the job's own `date` for those times, and asks again with
the offsets. `sbatch` reads its script in the same two steps. `batch/dates.py` then formats them, as it does for the stand-ins on the submitter's host.
An answer with a date costs up to four more short processes. Any other is computed twice, to see that it has none.

| Option | Why not |
|---|---|
| `tzset` in the proxy | It serves many jobs, in several threads. |
| `zoneinfo` with the caller's `TZ` | It cannot read a rule such as `CET-1`. The zone's file and `/etc/localtime` are the submitter's, and only the job's processes see those. |
| The stand-in sends its present offset | An end time beyond a change to summer time would be an hour off. |

**Tests.** `tests/end_to_end/test_queue_answers.py`, `tests/batch/test_dates.py`, and a line in `test_directives_against_slurm.py`.
