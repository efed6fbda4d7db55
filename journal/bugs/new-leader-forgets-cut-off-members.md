# After a change of leader, `status` shows a cut-off member as running, and without its last output

**Open.** `tests/known_issues/cases/new-leader-forgets-cut-off-members/` shows it.

Kind: wrong message
Rank: 3
Area: Clients
Promise: docs/monitoring.md, "`last_output` has the last line of stdout or stderr ... It may lag by 20 s." docs/promises.md, "When a site is cut off or a pilot ends, it pauses or waits in the queue."
Trigger: A job's site is cut off, the job reads `paused`, and then the leader crashes.
Expected: It stays `paused`, with its last line, for as long as the site is cut off.
Got: It reads `running` for a lease, and `last_output` is null from then on.
Cause: coordinator/state/agents.py:41 takes each site as just heard, so incarnations.py:259 finds no silent site although the stored outage is open. standstills.py keeps a live job's line only in memory, and a cut-off agent cannot repeat it. Read; the effect was seen.
Repeats: 2 of 2
Control: Without the crash it reads `paused` with its line throughout.
Known: It was reported before, with no script. It is not in docs/known-issues.md.
Fix: Take a site with an open outage as silent until its agent greets, and store the line when a standstill begins.
Found by: the tester of the command line and the Python API
