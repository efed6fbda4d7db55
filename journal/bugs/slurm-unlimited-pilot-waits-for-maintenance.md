# With no `wall_limit_s`, a maintenance 20 days ahead keeps the job off an idle cluster

**Open.** `tests/known_issues/cases/slurm-unlimited-pilot-waits-for-maintenance/` shows it.

Kind: hang
Rank: 2
Area: Sites
Promise: X5; at eda2cb8, docs/sites.md: "It would reach into a maintenance: lets Slurm shorten it".
Trigger: the partition has no time limit, the site has no `wall_limit_s` (the key's default, though `init` writes one), and a maintenance is booked.
Expected: the pilot is shortened, and starts.
Got: it stays pending, "Reserved for maintenance", and the job does not start.
Cause: read at eda2cb8 only: site/providers/slurm.py takes UNLIMITED for 0, and so sets `TimeMin=0`. It still shows at 1d6c495b.
Repeats: every run, on the real Slurm 22.05. It needs root.
Control: a `wall_limit_s` of 30 days; the pilot is shortened, and the job completes.
Known: no
Fix: give a pilot with no limit a least time too.
Found by: a model that tried another tool's public report
