# An earlier leg's words pass the success check, if the legs have no launcher, or have no MPI and a last step prints their logs

**Open.** `tests/known_issues/cases/earlier-serial-leg-passes-success-check/` shows it.

Kind: wrong answer
Rank: 2
Area: Ends
Promise: jobs.md offers the check "for models that exit 0 on fatal errors". Its exact rules allow both outcomes.
Trigger: `./model 1; ./model 2`, or two steps of a model without MPI and then `srun cat log.1 log.2`. The second leg blows up with status 0.
Expected: The job fails.
Got: It completes.
Cause: `pilot/lead/last_steps.py` knows only steps, and tells a tool from a leg only by MPI. [Two attempts](unlike-last-leg-passes-success-check.md) to recognise legs by their commands failed.
Repeats: 2 of 2
Control: With each leg as a step and none after them, the job fails.
Avoid: Start each leg with `srun`, and name the model with `--success-step`.
Made by: no fix
Found by: a model trying what the journal admits
