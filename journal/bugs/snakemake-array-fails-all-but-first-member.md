# Snakemake submits sound jobs as an array, and every member but the first fails

Found by a model testing the clients.

**How it showed.** With `--slurm-array-jobs`, each later member did its work, and then failed with `MissingOutputException` for the first member's output.

**Cause.** Every member runs the first member's outer Snakemake, which starts the member's own and then waits for the first one's output. A job's copy of the directory never gets that.

**Fix.** The stand-in unpacks the members' commands, and submits a script in which each runs only its own (`with_members_apart` in `client/workflows/tools.py`). An array whose commands cannot be unpacked is refused, and the refusal names the option.

**Cost.** The script holds each member's command uncompressed. It is stored once for the array.

**Test.** `test_each_member_of_snakemakes_array_runs_only_its_own_job` in `tests/client/test_workflow_queue.py`.
