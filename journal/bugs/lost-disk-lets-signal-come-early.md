# After a lone coordinator has lost its disk, a signal can reach a restarted job before it has its handler

**Open.** `tests/known_issues/cases/lost-disk-lets-signal-come-early/` shows it, in the simulation only.

Kind: broken promise
Rank: 3
Area: steering
Promise: A signal does not come at an earlier point of the job than its user has seen.
Trigger: The coordinator's site loses its disks while the other mirrors lag, and with them the commit that says that the job has run. The user signals it just as it restarts.
Expected: The signal waits until the ranks are ready for it.
Got: It came at step 0, where a real rank may have no handler and die.
Cause: A job's start is not promised, so `has_gone_back` and `lost_work` are never set. Setting `has_gone_back` for every open job when a loss is accepted should mend the handler's part. That was not tried. `tests/simulation/events.py` excuses just this.
Repeats: Always. Seed 2767 with four events first met it.
Control: With the disk intact, the signal came at step 8.
Avoid: After a coordinator has lost its disk, signal a job only once its output shows that it has caught up.
Made by: Not tried at the release.
Found by: the simulation, once a lost disk no longer turned this check off
