# `--fail-if-stuck` fails a job whose script would end its hung step with `timeout` and go on

**Open.** `tests/known_issues/cases/timeout-of-step-passes-for-stuck/` shows it.

Kind: failure
Rank: 3
Area: Queue
Promise: BS6. `docs/stuck-jobs.md` states the limit.
Trigger: `timeout 30 srun ./model` under `--fail-if-stuck 10s`, while both ranks wait in `MPI_Recv`.
Expected: The step ends after 30 s, and the script goes on.
Got: The job fails: "it made no progress for 10 s".
Cause: A script's timers do not count while all ranks wait in MPI. [The earlier fix](timed-wait-passes-for-stuck.md) chose that, so that a deadlock under `timeout 11h srun` is still found.
Repeats: 2 of 2
Control: `srun timeout 30 ./model` lets the script go on.
Avoid: Make `--fail-if-stuck` longer than the script's `timeout`.
Made by: no fix
Found by: a model testing what the fixes left

The ranks are really deadlocked, so the verdict is true of the step. What is lost is the rest of the script.
