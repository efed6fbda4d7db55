# A job is refused if its program is to be filled from a template, and no file has the program's name yet

**Open.** `tests/known_issues/test_scripts.py` shows it.

Kind: refusal
Rank: 3
Area: Clients
Promise: `docs/jobs.md`, `--template` gives each member its own file (U30)
Trigger: `--template go.in:go ./go`, with no file `go`.
Expected: The filled script runs.
Got: "the program ./go was not found".
Cause: `_member` in `client/members.py` [looks for the program on the disk](filled-script-loses-its-mode.md).
Repeats: every time
Control: With an executable `go` in its place, it runs.
Avoid: Copy the template to that name first.
Made by: no fix
Found by: a model that tried what the journal called left over

No fix was tried.
