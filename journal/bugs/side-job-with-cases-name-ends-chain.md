# A case's model and post-processing scripts share a job name, later legs get the year added to it, and `fetch` of the chain gives the first year and exits 0

**Open.** `tests/known_issues/cases/side-job-with-cases-name-ends-chain/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Rank: 2 (wrong result with exit 0. A note says that the chain "has also submitted jobs 3-6 ... Fetch those apart")
Promise: docs/batch-scripts.md, `fetch` takes "the last leg that has files". The code follows the manual's new rule of likeness, so it is that rule which is wrong here.
Trigger: run.sh and post.sh both have `#SBATCH -J ocean`, and a leg submits `post.sh` and `sbatch -J ocean_$year run.sh`. The same with legs named jan, feb, mar and `sbatch -J $SLURM_JOB_NAME post.sh`, or with a first leg `case` and later ones `case_cont`. `fetch -f` does the same.
Cause: 6eb03925, coordinator/state/chains/places.py `_likeness` ranks a like name above the same script. So post.sh, which submits nothing, is the next leg, and the job that runs the same script and goes on for years is a side job. `Chains.heirs_of` never prefers the job that has gone on.
27477069: does right in all three shapes. Control: post.sh has a name of its own.
Found by: a model testing recent fixes
