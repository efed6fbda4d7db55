# `rerun --from-checkpoint` of a leg runs its completed side job again, and the rows come twice

**Open.** `tests/known_issues/cases/resumed-leg-repeats-side-jobs-rows/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: `docs/batch-scripts.md`, `sbatch` "submits once"; `docs/paths.md`, a job from `rerun --from-checkpoint` counts as the one that it continues
Trigger: A leg submits a side job, is saved, and fails. The side job appends a row and completes. The user reruns the leg from its checkpoint, and fetches each job.
Expected: The table has that row once.
Got: The side job is made and run a second time under the same id of the queue, and the table has the row twice, with no word. If the leg appends too, the fetch of the second side job and of all later legs is refused instead, since the table "has been edited".
Cause: The rerun takes the checkpoint's calls anew in `coordinator/state/queue_calls.py`, and the jobs that they make have no `rerun_of`.
Repeats: 2 of 2
Control: Passes if the leg does not fail.
Avoid: Fetch only one of the two side jobs.
Made by: no fix for the second run. At the release its fetch was refused, so the row came once.
Found by: a model that tried to break the fixes
