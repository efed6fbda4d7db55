# Snakemake submits an array, and takes a failed member for completed, so the workflow succeeds on half a result

Found by a model testing the clients. It came with [the fix of a member's number](scontrol-omits-members-number.md), and was in no release.

**How it showed.** With `--slurm-array-jobs`, `sacct` showed `2_2` as `FAILED`, but Snakemake ran the next rule on its half-written file and exited 0.

**Cause.** `JobIdRaw` had become the member's own number, as under Slurm. Snakemake looks for `2_2` in that field, and falls back on `2`, which is the first member.

**Fix.** For the jobs of a workflow tool the field is of the form `2_2` again. Other jobs keep Slurm's form.

**Test.** `test_snakemake_finds_each_member_by_its_raw_id` in `tests/client/test_workflow_queue.py`.
