# The stand-ins bring delivered files back to the directory, so each later job stores them again until the quota is full

**Open.** `tests/known_issues/cases/stand-ins-bring-delivered-files-back/` shows it.

Kind: hang
Rank: 2
Area: Chains
Avoid: Remove delivered files from the directory.
Made by: no fix
Found by: a model testing the system

**Cause.** A poll writes all of a job's changes to the directory, and the next submission takes them for the user's inputs, which the stores
keep until that job is removed.

**Options.** None was built. The first two would fail jobs that run rightly today, while this bug refuses a submission and loses nothing.

- Leave delivered files out of the directory. Snakemake would find its outputs missing, and the next cycle its restart file.
- Bring them back, and let the next submission name them by their delivered place. A job that reads one would fail once an archiver has
  moved that copy, although the file lies in its directory.
- Do the latter only for a submission that the quota would refuse. That fails no job which runs today. But the stores are full of earlier
  jobs' inputs by then, so the job would have no room for its own output.
