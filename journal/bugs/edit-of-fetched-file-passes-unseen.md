# The user edits an input in a subfolder of a fetched result, and a job silently completes on the old version

**Open.** `tests/known_issues/cases/edit-of-fetched-file-passes-unseen/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: `docs/workflows.md`, "It read an input after you or an unordered job had changed or removed that"
Trigger: A fetch to `results` has written `run/namelist`. The user submits from `results/run`, and edits that file before the job reads it.
Expected: `FAILED`, with the path.
Got: `COMPLETED`, with the old namelist.
Cause: `_UsersFiles.has` in `client/late_inputs.py` finds the file in the record of a folder above, but looks for its time only in the record of the job's own directory.
Repeats: 2 of 2
Control: Passes in a copy of the folder.
Avoid: Give each job its own namelist.
Made by: no fix
Found by: a model that tried to break the fixes
