# A job that a script submits is acknowledged with one copy of a dataset's file, and fails when that copy is lost

**Open.** `tests/known_issues/cases/scripts-job-is-accepted-with-one-dataset-copy/` shows it.

Kind: broken promise
Rank: 3
Area: Datasets
Promise: DS2. `docs/promises.md` states the limit.
Trigger: West loses a dataset's file while job 1 runs. Job 1 submits job 2. Then east loses the file too, before job 2 reads it.
Expected: The only copy goes to two stores before job 2 is acknowledged, and the job completes.
Got: Job 2 fails, and names the file.
Cause: Only a client's upload calls `survey_dataset` in `client/datasets.py`. A job that a script submits takes its submitter's list of files, and nothing counts the copies again.
Repeats: 2 of 2
Control: Job 2 completes if the user submits it at the same moment.
Avoid: Keep a dataset's copies in place until the chains that read it have ended.
Made by: no fix
Found by: a model testing what the fixes left
