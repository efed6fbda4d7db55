# A script sends `scancel --signal=USR1 $SLURM_JOB_ID.0` to have its model write a restart and stop, and the job fails instead.

**Open.** `tests/known_issues/cases/scancel-cannot-signal-a-step/` shows it.

Kind: broken promise
Rank: 3
Area: Queue
Promise: docs/batch-scripts.md: "`scancel --signal`, `qsig`: Signal this job's steps, or its script".
Trigger: The step is named by its id, as in the manual of `scancel`.
Expected: The step's ranks get the signal, and the job completes.
Got: The job fails at that line, with the model's work unsaved: "a job can cancel or signal only itself. For a step, send its launcher a signal with `kill`". Nothing warns at the submission.
Cause: src/towline/pilot/node/queue_desk.py:147-148. Seen.
Repeats: 2 of 2
Control: With `$SLURM_JOB_ID` alone the model stops in order.
Known: no
Fix: Take `JOB.STEP` and `JOB.batch`, or say on the page that a single step cannot be named.
Found by: the tester of batch scripts
