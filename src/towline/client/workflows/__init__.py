"""Lets workflow tools use a deployment as if it were Slurm with a shared file system.

    installing   writes the stand-ins for Slurm's commands, and `cylc_runner`, to a directory of the user's
    commands     reads each command's options, and prints what Slurm would
    submitting   turns a call of `sbatch` into a job
    tools        what differs for a job of Cylc's or Snakemake's
    queue        asks for the jobs' states, and brings their files back
    watcher      asks in the background, for a driver that only watches files
    ledger       which jobs were submitted in this way, and what the tools have been told of each

Rules:
- A job reads as ended only once its files are back, and the ledger says so. Until then it is COMPLETING.
- Only the coordinator's own answer ends a job. Without one, a job keeps the state that it had.
- Whatever comes before the ledger's entry may be repeated, so a poll may be killed at any moment.
- A job's files come back after those of the jobs that it follows.
- Nothing of a job comes back once `scancel` has returned.
"""
