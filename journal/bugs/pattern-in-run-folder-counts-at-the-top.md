# A job uses `run_$ID/*.nc`, and fails if its user saves any `.nc` file beside that folder

Found by a model testing the newest fixes. It came with [the verdict on listings](listing-misses-your-change.md), and was in no release.

**How it showed.** A job runs `cp *.nml run_$SLURM_JOB_ID` and `gzip run_$SLURM_JOB_ID/*.nc`. The user saves `mean.nc` in the job's directory while it waits. It read `FAILED`: "it listed DIR, and so looked for DIR/mean.nc in vain".

**Cause.** `_globs_in` in `programs/name_uses.py` forgets a folder whose name has a variable, and sets `entered` only if the word begins with `$`, `/` or `..`. So the pattern becomes `*.nc` in the job's own directory.

**Fix.** A pattern whose folder is unknown counts nowhere. Where a `cd` or a variable leaves the folder in doubt, the job must have used a match there, or found none. `programs/script_patterns.py` replaces the old reading, as [the decision](../what-a-listing-was-for.md) tells.

**Cost.** [Listings that the scripts do not explain](unexplained-listing-misses-your-file.md) pass in silence.

**Test.** `tests/client/test_listings.py`.
