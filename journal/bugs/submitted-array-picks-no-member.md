# In an array that a job submits, a helper script that compares `SLURM_JOB_ID` with `SLURM_ARRAY_JOB_ID` silently picks no member

Found by a model that tried what the journal called left over.

**How it showed.** A job ran `sbatch array`, and that script called a helper which compared the two ids. They were equal in no member, and all completed.

**Cause.** The ids are made equal only if the scripts [are seen to use both](../ids-and-ends-of-chains.md), and for a job's call only the submitted script was read.

**Fix.** The user's submission records, for each script that the job is seen to run, the lines about ids in it and in those that it runs (`Submitter.id_lines`). A job's call adds those of the scripts that the submitted one names. A name in a call of `sbatch` or `qsub` does not count, since that is another job's script.

**Cost.** Those lines go with the job. As in an array that a user submits, a helper that a job writes itself is not seen, and a member's dependency on the shared id fails if the scripts do not show what it means.

**Test.** `tests/batch/test_ids_in_helpers.py`.

**For users.** Under `1d6c495b`, check arrays that a job submitted if they compare `SLURM_JOB_ID` with `SLURM_ARRAY_JOB_ID` to pick a member.
