# A running job is fetched before the upgrade and later removes one of those files, and a job that follows it silently gets that file

Found by a model testing upgrades.

**How it showed.** Under `1d6c495b` the user fetched a running leg, which brought `restart.1`. After the upgrade the leg renamed it to `restart.2`. A follower found both.

**Cause.** `Tree.from_checkpoints` was filled only from marks that this release writes.

**Fix.** A submission also reads the earlier release's record of fetched files (`left_by_unmarked_checkpoints`). A file counts if it is untouched, its job has the same id, time and inputs in this deployment, and it was written to that job's own directory before the job ended. So do the folders that such a fetch made. A repeat under a key is also tried without the field, so old keys still match.

That record does not say whether a plain fetch brought a checkpoint, so the file's change time is compared with the job's end. Counting every fetched file was considered, and left out: an old job may be named among another's ancestors without having given it its files, and the follower would lose those.

**Cost.** One more request when a follower is submitted from a directory with such a record. It asks about the last 200 jobs in it.

**Test.** `test_later_jobs_get_the_side_jobs_and_lack_the_checkpoints_from_before_the_upgrade`, in `tests/upgrade/test_half_done_chains.py`.
