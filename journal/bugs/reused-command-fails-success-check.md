# A command that was reused for another task failed the success check

`cd main; srun ./run; cd ../post; srun ./run` failed with "is from an earlier leg", while the same script passed if the second program had another name.

**Cause.** The check took steps with equal commands for legs of one model.

**Closed** by [deleting that guess](unlike-last-leg-passes-success-check.md). Commands are no longer compared: the last step must give the text, whatever it is called. So this script still fails, but by the manual's rule and
like every script that ends with a tool's step. It passes with the second step in `--after`, or with `srun ../main/run` and `--success-step main`.
