# A template that is filled in the place of the job's executable script is accepted, and the job then fails with "Permission denied"

**Open.** `tests/known_issues/cases/filled-script-loses-its-mode/` shows it.

Kind: broken promise
Rank: 3
Area: Clients
Promise: docs/jobs.md, "`--template data.in:data` fills `data.in`, which may lie anywhere, and gives the job the result as `data`."
Trigger: `submit --template go.in:go.sh -- ./go.sh`, where an earlier `go.sh` is executable and `go.in` is not.
Expected: The job runs, or is refused at once with the remedy.
Got: It waits in the queue, and fails with "./go.sh could not be started: Permission denied", though the user's `go.sh` is executable.
Cause: client/members.py, `_member`, examines the program on the disk before it fills the templates. Read; the effect was seen.
Repeats: 3 of 3
Control: With an executable `go.in` it completes.
Known: no
Fix: Examine the filled files. For the same reason, `./go.sh` was refused as not found where only the template makes it, and a tool that the template names with `{member}` did not go with the job.
Found by: the tester of the command line and the Python API
