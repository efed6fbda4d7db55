# In a heterogeneous job the script gets the last component's name, output file and exported variables, and silently loses the first one's.

**Open.** `tests/known_issues/cases/last-component-names-the-job/` shows it.

Kind: wrong answer
Rank: 2
Area: Queue
Promise: docs/batch-scripts.md: "Name, array, directory, umask: As in that queue", "Output, error and input files: As in that queue", and "`--export`: As in that queue".
Trigger: `#SBATCH -J ocean -o ocean.out --export=ALL,CASE=warm`, `#SBATCH hetjob`, and `#SBATCH -J xios -o xios.out --export=ALL,BUFFER=2`.
Expected: The script runs in the first component, and has its name, file and CASE, as under Slurm 22.05.
Got: SLURM_JOB_NAME is xios, the log is xios.out, and CASE is unset, so the model runs its default case. The job completes.
Cause: src/towline/batch/directives.py:63-68 starts a new component only for the sizes, and lets every other option overwrite the one request. Seen. `--time`, `--signal`, `--chdir` and `--dependency` go the same way (read).
Repeats: 2 of 2
Control: If the second component gives only its size, all is right.
Known: no
Fix: After `hetjob`, let only the sizes change the request.
Found by: the tester of batch scripts
