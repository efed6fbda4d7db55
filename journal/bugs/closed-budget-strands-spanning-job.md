# A site whose budget was too small for one job stays closed to a later job that must span sites and that it could pay for

**Open.** `tests/known_issues/test_scheduling.py` shows it.

Kind: hang
Rank: 3
Area: Scheduling
Promise: `docs/scheduling.md`, a job that no site can hold spans sites (J22)
Trigger: A pool's budget pays for four of its eight nodes. A job that needs all eight waits, and is cancelled. The next needs one node there, and all of another site.
Expected: Pilots are requested.
Got: None is, at either site.
Cause: `_can_pay_for_no_job` in `scheduler/moves.py` counts other sites' nodes only while the site is open.
Repeats: every time
Control: Without the first job, pilots are requested at both sites.
Avoid: Raise `budget_slot_hours`.
Made by: not looked into
Found by: a model that tried what the journal called left over

It was shown on the scheduler alone. Dropping that condition was not tried: the site might then open and close in turn, and spend its budget on that.
