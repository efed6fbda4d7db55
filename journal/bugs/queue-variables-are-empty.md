# A queue's variables read as empty

A rank's script with `nu=$((10 + SLURM_ARRAY_TASK_ID))` gave every member of an array the same value. `$SLURM_NTASKS` was empty even if the submitter had it. The jobs completed.

**Cause.** These variables describe the submitter's allocation, so they stayed behind, and nothing took their place.

**Fix.** They are [true, or refused by name](../queue-variables.md).

**Test.** `tests/cli/test_queue_variables.py` and `tests/programs/test_queue_names.py`.
