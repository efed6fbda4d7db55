# A purge of `node_path` by modification time takes a running job's old input, and the job fails

**Open.** `tests/known_issues/cases/purge-by-age-takes-running-jobs-input/` shows it.

Kind: a sound job fails
Rank: 2
Area: Files
Promise: promises.md, that wiping any one node "may cost time". deployment.md warns against such a `node_path`.
Trigger: A job's input dates from 2001, and `find -mtime +30 -delete` takes the node's copy while the job runs.
Expected: The job restarts, and completes.
Got: The program finds no such file, and is blamed for the failure.
Cause: The node's copy has the input's own modification time. It is what is left of [scratch-purge-fails-running-job](scratch-purge-fails-running-job.md).
Repeats: 2 of 2
Control: With a new input, the job completes.
Avoid: Put `node_path` on a disk that is not purged by modification time.
Made by: no fix
Found by: a model trying what the journal admits
