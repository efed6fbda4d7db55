# A job of the stand-ins misses an input that comes late

Partly open. `sbatch --wrap 'sleep 4; cat obs || echo default'; echo 1 >obs` had no check at all, where `run` exits 1.

**Failed try.** `run`'s check failed two of three sound members of an array, since `m1/out` had come back before they looked for their own `out`. It also failed the first
job of a loop that made `m2/restart` next. A job records only the last name of each vain look.

**Now.** A name that the job has in any folder does not count. Another fails the job if it lies in the directory itself. In a subfolder it is a warning, in the error file and from
the poll, since one member's `abort` file must not fail all that looked for their own. Cylc and Snakemake submit a job only when its inputs are there, and are not checked.

**Why it is open.** The job would have to record whole paths, and, for inputs that are edited late, what it has read.
