# A batch script's dependency could leave it with stale files

**Seen.** Six ways, each with status 0. The first was known, and a model found the others by reading the code.

| Case | Cause | Now |
|---|---|---|
| The other job was submitted from a directory above or beside | It was passed over | Refused at submission. A job that `sbatch` made fails before it starts. |
| Every leg repeats `#SBATCH -d afterok:5` | Job 5's files were laid over the last leg's | What the submitter followed is not brought again |
| A dependency on a later leg of a chain | Only that leg's own changes came | Its output is compared with the inputs of the first leg that the new job lacks |
| `afterany` on a job that never ran | Nothing came | The jobs that it followed take its place |
| `singleton`, if the last leg had just ended | Only unfinished namesakes were followed | The last one from that directory is too, unless the client's record shows that it was fetched. The user may then have cleared its files on purpose. |
| A file is edited after the other job wrote it | The other job's version won | The later one stays, unless it is the very version that the other job started with, as when `mv` puts an older file over it |

**Why refuse the first.** Of a job above, the part below the new job's directory could be brought. But the script may as well read `../restart`, and nothing at submission shows whether it does.
From the common directory both work.

A repeat of a `singleton` script under a key was also refused while the job ran, since it found itself as a namesake. That is fixed.

**Tests.** `tests/end_to_end/test_as_under_a_queue.py`.
