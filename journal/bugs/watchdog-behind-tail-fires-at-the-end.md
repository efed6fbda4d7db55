# A shell loop watches `tail -f` for an error, and when the script ends it takes its action for that error, while the job completes

**Open.** `tests/known_issues/cases/watchdog-behind-tail-fires-at-the-end/` shows it.

Kind: loss
Rank: 2
Area: Ends
Promise: BS1
Trigger: `tail -f log | { while read ...; do ... break; done; rm restart; } &`
Expected: The watchdog is killed, and the restart file stays.
Got: The job completes without its restart file.
Cause: `_to_end_for_filters` in `pilot/image/filters.py` kills `tail` but spares a shell that reads the pipe itself, which goes on after its loop.
Repeats: every time
Control: the same script without the trigger
Avoid: Put the action inside the loop.
Made by: 900076d3
Found by: a model testing recent fixes
