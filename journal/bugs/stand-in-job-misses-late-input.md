# A job of the stand-ins missed an input that came late

A model testing the stand-ins ran `sbatch --wrap 'sleep 4; cat obs'; echo new >obs`. The job completed with the old content. A new file in a subfolder gave only a warning.

**Cause.** A job recorded nothing about its reads, and only the last name of each vain look.

**Failed try.** `run`'s check by last names failed two of three sound members of an array, since `m1/out` had come back before they looked for their own `out`.

**Fix.** A job records whole paths and first reads. It reads `FAILED`, and names the file and any job that wrote it: see [stale-versions](../stale-versions.md), which also lists what is not found.

**Test.** `tests/end_to_end/test_rivals.py`, and the graphs without a race in `test_job_graphs.py`.

**Cost.** A loop that rewrites one namelist between calls of `sbatch` now fails the jobs that read it too late, which under Slurm would have read the wrong one.

**For users.** A job of the stand-ins now fails if it read a file that you or an unordered job had changed by then, where `1d6c495b` completed it with the version of its submission.
