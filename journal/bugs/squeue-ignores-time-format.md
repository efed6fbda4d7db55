# `SLURM_TIME_FORMAT=%s squeue -o %e` gave a date, and the script ran no model

**Found by** a model that tried scripts from public reports.

**Cause.** `squeue` and `sacct` never looked at their caller's variables, in a job or on the submitter's host.

**Fix.** Dates follow `SLURM_TIME_FORMAT`, also `relative`. `SQUEUE_FORMAT`, `SQUEUE_FORMAT2`, `SACCT_FORMAT` and the variables of `squeue`'s filters are defaults for
their options. `%s` is filled in before `strftime` sees it, since that would compute it in the proxy's zone.

Refusing a variable's unknown field, as for `-o`, was considered and dropped. Centres set `SQUEUE_FORMAT` in every profile, with fields such as `%b`, and
a script that merely prints `squeue` for its log would then have failed. Such a field reads `N/A`.

**Tests.** As for [job-end-time-is-shown-in-utc](job-end-time-is-shown-in-utc.md).
