# An exclusive job with one task a node is refused for `${SLURM_NTASKS:-$(nproc)}`, though the fallback is never used

Found by a model testing recent fixes, and made by 85ab8ba4.

**Cause.** Any mention of the node's cores in an assignment counted.

**Fix.** `batch/script_branches.py` first removes what runs only if a variable is unset that the job is sure to have: the default in `${A:-...}`, and a simple branch on `-z` or `-n`. Passing over every fallback was not taken, since with only `--nodes` there is no `SLURM_NTASKS`, and the model would run on one rank. A variable that comes only from the submitter's environment is not taken as sure.

**Test.** `tests/batch/test_reading.py`.
