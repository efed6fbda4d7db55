# The centre puts a pilot on hold, and `why` keeps saying that the job should start within seconds.

**Open.** `tests/known_issues/cases/held-pilot-is-said-to-start-soon/` shows it.

Kind: wrong message
Rank: 3
Area: Sites
Promise: docs/sites.md: "If a queue refuses or loses pilots, the agent tries again at growing intervals, and `towline sites` shows the queue's words." Also: "One that can never start, or is suspended, is cancelled."
Trigger: `scontrol hold` by the centre, on a queued pilot of an idle cluster.
Expected: `why` or `sites` names the hold, or another pilot runs the job.
Got: "waiting for pilots to start at a" and "It should start in about 3 s", though only a person can end the hold. `sites` shows nothing, and only `pilots` has the word `JobHeldAdmin`.
Cause: site/providers/slurm.py:38 has no class for a held job, so its reason stays a detail of an ordinary queued pilot. The code was read, and the effect was seen on the real Slurm 22.05. The case needs root.
Repeats: 2 of 2
Control: Without the hold, the job completes.
Known: no
Fix: Report a hold as the site's problem, and give no estimate from such a pilot. PBS's state `H` is treated in the same way (read).
Found by: the tester of public reports
