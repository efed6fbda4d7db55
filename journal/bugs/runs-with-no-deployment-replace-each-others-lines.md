# Several `towline run` with no deployment append to one table at once, and only the last one's lines stay in it

**Fixed.** `test_another_deployments_job_of_the_same_id_and_inputs_is_no_kin` shows it. A run of the cases of earlier releases found it. No release has it: it came with the fix of [a branch's rows](branch-appends-its-parents-rows-again.md).

**How it showed.** The other runs' lines were in `table.yours` and `table.yours1`. By reading, equal lines would have been dropped in silence.

**Cause.** Each such run has a deployment of its own, so all are job 1, and their inputs are equal. `Table.lines_of_kin` took an equal id for kinship, and so the first run's lines for the second's.

**Fix.** Kin are a job's parent, its branches and its parent's other branches, and no job of its own id.

**A wrong guess.** The case begins with an empty table, which seemed the cause until one with a head failed too. The existing test of runs side by side shares one deployment, and so never met this.
