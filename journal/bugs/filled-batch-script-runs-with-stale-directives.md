# A batch script that is filled from a template runs with the directives of an older file of its name, such as one rank in place of three

**Open.** `tests/known_issues/cases/filled-batch-script-runs-with-stale-directives/` shows it.

Kind: wrong answer
Rank: 2
Area: Clients
Promise: docs/jobs.md, "`--template data.in:data` fills `data.in`, which may lie anywhere, and gives the job the result as `data`."
Trigger: `submit --array 4 --template job.in:job.sh ./job.sh`, where an older `job.sh` is in the directory. Some file must be there, or the program is not found.
Expected: The job has the template's `#SBATCH -n 3`, or is refused.
Got: It runs the template's commands on the old file's one task, and completes.
Cause: client/members.py, `expand`, calls `read_batch_script` on the file on the disk, and fills the templates last. Read; the effect was seen.
Repeats: 3 of 3
Control: The older file has the same directives, and the job gets three tasks.
Known: no
Fix: Read the directives from the filled text, or refuse a template whose directives differ. `#SBATCH -o log.{member}` in a script that is its own template was seen to stay unfilled too. See `filled-script-loses-its-mode`.
Found by: the tester of the command line and the Python API
