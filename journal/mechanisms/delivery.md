# How delivery keeps pace

## What arrives, and when

A file is written once a checkpoint that holds it closed counts, or the output does. It appears whole, after it has been synced and read back. The job is shown as `completed`, and jobs that need it start, only when all its files are there.

| The job | In `DIR` |
|---|---|
| Changes a delivered file | It is replaced. Each new version is written whole, so a file that grows all run long is better fetched. |
| Renames or removes it | The new name is delivered if it matches. The old one stays. |
| Falls back to an older checkpoint, after both copies of the newest were destroyed | That checkpoint's versions come back, and later files stay until they are written again. |
| Fails or is cancelled | Its files come as they stood. A `rerun` may replace them, and delivers again what you have removed. |
| Is a later leg or has `--input-from`, and changes a file that lies there just as it got it | It is replaced. Of several such jobs, only the first may do so, and those that leave it alone are not held up. |

Nothing else is overwritten: not a file of yours, nor one that you have edited, nor another job's. An equal file counts as delivered.
The folder `.towline-delivery` lists what has arrived, and keeps the parts of replaced files that checkpoints still need. It goes when the job completes, unless its output needs such a part.
What a later leg has overwritten stays in its subfolder `earlier-jobs`. Delete that once all the legs have ended, unless you want to fetch the earlier ones.
If `DIR` is where `run` or `fetch -f` writes, they leave delivered files alone until the last leg has ended.

## When `DIR` is full, missing or out of reach

The stores keep the files, the job's `reason` says why, and delivery is tried again every few seconds. Other files go on past one that cannot be written.

- A job with `--deliver` is checkpointed whenever its new output reaches a tenth of its share of the stores' free room. Its ranks wait if they get ahead of that, and it is `paused` if undelivered files have taken two thirds of the room.
  With `--checkpoint files` they never wait, so each step's output must fit in the stores. So must any file that stays open.
- A job whose program has succeeded stays `paused` until all is delivered. `fetch` works meanwhile, and `cancel` completes it as it is.
- One store server delivers for a job, so its delivery waits while that server is down.
