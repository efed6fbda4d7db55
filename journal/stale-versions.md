# Failing a job that used a stale version

**The problem.** Jobs that share one directory under Slurm each have a copy here. Seven cases showed a job that completed on a version which
the shared directory would no longer have held, or a sound one that failed. A job recorded only the last names of its vain looks, in a table
that forgot, and nothing about its reads.

**The choice.** A job records the whole path and last time of each vain look, and the first read of each input. The client compares these with
the user's directory (`client/late_inputs.py`) and with other jobs' writes (`client/rivals.py`, which has the rules).

| Option | Outcome |
|---|---|
| Match looks by last name | The release did. It failed sound members, and so became a mere warning in subfolders. |
| Take reads from access times | Not built. A later read moves them, and `sed -i` drops the inode. |
| Keep the shared table, and hand a slot's path over before its reuse | Not built. It needs a lock of its own, and the table cannot grow while old processes are restored. |
| Put looks and reads in the log of changes | Chosen. It is ordered with the writes, so a job that reads its own version is told apart. A process logs a path at most once in 17 ms, and wakes no proxy for it. |
| Keep every path | Not built. A model that tests `obs.STEP` would grow each cut for ever. Beyond 20,000 paths their numbers are blanked, and beyond 10,000 such shapes only folders are kept. That errs towards failing. |
| Judge against the directory alone | Not built. It lacks the jobs that are not back, and cannot fail a writer whose reader was reported. |
| A record for each job in the ledger | Not built. Each member would read all others' records. SQLite indexes them by path. |
| Fail every vain look before an append to a table that a rival has begun | Not built, since Fortran's `open` looks first. It fails only if both began with the same line, as when each writes the head. |
| Forget a look that the job answers with `touch` | Chosen later, since [equal first lines failed sound members](bugs/equal-first-lines-fail-appenders.md). It let [a head that follows such a `touch`](bugs/head-after-touch-comes-twice.md) come twice, so the scripts must now show that nothing else depends on the look. |

**A wrong guess.** `sbatch --wrap 'cat obs'; echo new >obs` seemed to escape the new check. On a loaded machine the job had read the file 0.1 to
0.5 s before `sbatch` returned, so it had used no stale version. The tests therefore hold the job back.

**Costs.** A vain look takes one more system call, and four more if it is logged. So does the first read of an input on a node. Each cut of a
batch script's job holds about 12 bytes for each input that was read. A poll reads an ended job's two trees once more. None of this was timed.

**What is not found.**
- A static program's looks, listings and later reads.
- A name in a listing that [nothing shows the job to be after](what-a-listing-was-for.md), and a change of a file while the job keeps it open.
- A change is dated by the file's last one, a job's removal or `mv` by its end, and the user's removal by the folder. So a use before that time passes.
- Times come from the clocks of several hosts. A use within their difference of a change may be misjudged either way.

[Listings, tests and links](bugs/listing-misses-your-change.md) and [later reads](bugs/second-read-misses-your-edit.md) were added afterwards.
A check for which the stores do not answer was at first skipped, and [now fails](bugs/unchecked-job-passes-in-silence.md).
