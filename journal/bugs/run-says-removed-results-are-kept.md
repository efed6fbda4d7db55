# `run` says that the results are kept, and how to fetch them, after its job has been removed

**Open.** `tests/known_issues/cases/run-says-removed-results-are-kept/` shows it.

Kind: wrong message
Rank: 3
Area: Clients
Promise: docs/commands.md, "If the results cannot all be written, they are kept, and `run` prints the command that fetches them."
Trigger: The job of a suspended or slow `run` completes, and `remove` deletes it before `run` has brought the files back.
Expected: `run` says that the job has been removed, with its results.
Got: "the job is kept, and may not have ended", and "the results ... are kept", with two commands that fail.
Cause: cli/custody.py, `running` and `delivering`, print those notes for every error. Seen.
Repeats: 3 of 3
Control: With no removal the file comes back.
Known: no
Fix: Leave them out for a `Refusal` with the code `unknown_job`. In an array, go on with the other members.
Found by: the tester of the command line and the Python API
