# A model and its analysis that a script submitted are rerun together, and the analysis silently gets the failed try's rows and files too

**Open.** `tests/known_issues/cases/rerun-pipeline-gets-failed-trys-rows/` shows it.

Kind: wrong answer
Rank: 1
Area: Chains
Promise: BS10, U20; `docs/cycles.md`, "name the failed jobs that it needs in the same command"
Trigger: A driver submits a model, and an analysis with `afterok`. The model appends a bad row, leaves a file and fails. The user gives `towline rerun --failed 1-3`.
Expected: The analysis reads `head good`, as when the user has submitted the two jobs.
Got: It reads `head good NaN`, finds the failed try's `CRASHED`, and completes. The bad row comes last, which no shared directory could give.
Cause: `_needing` in `coordinator/state/submissions.py` puts the rerun in the first try's place in `follows`. `_side_jobs` in `followed.py` then takes the first try, which the driver submitted and the analysis no longer names, for a side job.
Repeats: 3 of 3
Control: Passes if the user submits both jobs.
Avoid: Rerun the driver, or submit the two jobs yourself.
Made by: the fix that gives a job its side jobs' changes (`side-jobs-lose-rows`)
Found by: a model testing chains with delivery, branches and reruns
