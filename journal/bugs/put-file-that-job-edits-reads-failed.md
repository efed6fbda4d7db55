# A corrected namelist is put into a job of the stand-ins, the script edits it for its next leg, and the sound job reads FAILED

**Open.** `tests/known_issues/cases/put-file-that-job-edits-reads-failed/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: broken promise
Rank: 3
Promise: ST10 and `docs/steering.md`: `put` is the way to give a job a changed file. W9 fails a job only since it may have missed the other version, and this one had it.
Trigger: The user edits an input in the job's directory and puts it. The job then changes that file, as with `sed -i` or an appended line.
Expected: COMPLETED, as under Slurm. The job has built on the user's version.
Got: FAILED, "it wrote namelist, which another job or program also wrote", with a needless `namelist.yours`. Jobs with `afterok` on it then read FAILED too.
Cause: `Planner.known` in `client/fetching/plan.py` knows only the submitted and the fetched versions, and not the one that was put. So the user's file is set aside, and `_clash` in `client/workflows/queue.py` fails the job.
Control: The job only reads the put file.
Fix: Take a file that equals what was put for the job's starting version.
Found by: a model testing the clients
