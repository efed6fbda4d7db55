# With a list of partitions, waiting pilots were cancelled

Found by a model testing the connectors. A pilot that suited `normal` and was too long for `short` was cancelled as one that can never
start, as was each replacement.

**Cause.** Slurm gives one reason, from whichever partition it tried last, and Towline read the limits of the first.

**Fix.** It reads the job's own partitions. A reason that may belong to one of them counts only if none takes the pilot's size and length,
and the pilot is then fitted to the best. A learned wall limit now lasts a day, not for ever.

**Test.** `test_a_slurm_pilot_is_changed_or_ended_only_if_...` in `tests/site/test_odd_answers.py`.
