# A script submits two jobs, the second after the first, and under `rerun --from-checkpoint` the second fails although the first has completed

Found by a model testing the core.

**Trigger.** A script runs `post=$(sbatch --parsable ...)` and `sbatch --dependency=afterok:$post ...` before its model. A checkpoint counts, the job
is cancelled, and the user reruns it from that checkpoint. Any other end with a checkpoint, such as `--max-time`, should do the same.

**Result.** The rerun and its own `post` complete. Its `archive` fails at once with "it needs job 2, which failed", where job 2 is the old job's
`post`.

**Cause.** A rerun repeats its calls under the same aliases, and an alias meant every job that had it.

**Fix.** For each member, a word means the job of the caller's own call, or else the newest one on the caller's branch.

**Test.** `tests/end_to_end/test_ids_and_ends.py`, `test_a_rerun_follows_the_jobs_of_its_own_calls`.
