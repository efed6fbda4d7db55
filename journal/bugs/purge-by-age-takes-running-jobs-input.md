# A purge of `node_path` by modification time takes a running job's old input, and the job fails

**Fixed.**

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
Made by: no fix
Found by: a model trying what the journal admits

**Fix.** The guard records whether any raw call has removed one of the job's names. If none has, a name that the disk lacks was taken by someone else: the node is at fault, and the job restarts (`Purged` in
`pilot/files/errors.py`). Each cut's audit finds that, so a program that does without the file commits nothing. Before a process is blamed for a failure, the directories that have changed are listed too.
The files of the job's software that the node has fetched are checked at the same two moments.

**Cost.** One `lstat` for each fetched file of software, at each cut and each failure. On a kernel before 5.8 raw removals cannot be seen, so there a lost input still fails the job.

**Tests.** `tests/files/test_purges.py`.
