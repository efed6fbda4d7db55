# A job's id and nodes read as unset if a program computes the name

**Seen.** In a batch script, and in a job submitted within an allocation, `getenv("SLURM_" + what)` found no `JOB_ID` and no `JOB_NODELIST`, and the job completed. `sbatch` and `mpiexec` give both a value.
Even `os.environ.get("SLURM_JOB_ID")`, spelt out, gave `None`.

**Cause.** MPI libraries ask for these to find their launcher, so they were unset and not watched. Only the text of shell code and of binaries was searched for them.

**Options.**

| Option | Result |
|---|---|
| Fail whoever asks, except an MPI library | Turns away each program that only logs the id or looks for a queue. Misses `dict(os.environ)`, Perl and `awk`, which copy the environment. |
| Answer `getenv` with a value, and leave the environment alone | Misses the same copies. |
| Set them, and trust the MPIs' own settings to choose the launcher | Depends on which components each build of Open MPI has inside. |
| Set them, and hide them from MPI libraries | Chosen. No way of reading matters any more. |

**Fix.** A batch script gets Towline's id for the job. A job within an allocation keeps that allocation's id, since its caller may have made `out.$SLURM_JOB_ID` for it. Both get their own nodes, under names that resolve.
For 14 names `getenv` tells the proxy which library calls, and a part of an MPI gets nothing. That takes 9 lines of C. It also replaces the search of binaries: every other variable that stayed behind now
fails the program that asks for it, and not the MPI.

Under a `--key`, a job within an allocation gets neither id nor nodes, and fails by name if it asks. A repeat may come from a requeued driver with another id, and must give the same output.

**Test.** `tests/cli/test_queue_variables.py`. It used to expect `unset` for the id within an allocation.
