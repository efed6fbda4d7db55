# A command that is reused for another task fails the success check

`cd main; srun ./run; cd ../post; srun ./run` fails with "is from an earlier leg", though the model gave the text and the second step only merges its output. The failure names a remedy.

**Open.** [The last run of a command decides](earlier-leg-passes-success-check.md). Telling runs apart by their folder or stdin would let `cd spinup; srun ./model; cd ../main; srun ./model` pass after a fatal error.

**Test.** `tests/known_issues/test_steps.py`.
