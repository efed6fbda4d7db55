# After a lone coordinator has lost its disk, a signal can reach a restarted job before it has its handler

Found by the simulation, once a lost disk no longer turned this check off. The coordinator's site loses its disks while the other mirrors lag, and with them the commit that says that the job has run. The user signals it just as it restarts.

**How it showed.** It came at step 0, where a real rank may have no handler and die.

**Cause,** as the code then stood. A job's start is not promised, so `has_gone_back` and `lost_work` are never set. Setting `has_gone_back` for every open job when a loss is accepted should mend the handler's part. That was not tried. `tests/simulation/events.py` excuses just this.

**Fix.** An accepted loss records the next job's id. Each earlier job counts as having gone back when it is next placed, so its signals wait for handlers. The simulation's excuse is gone.

How far the lost run had come went with the disk. So the signal waits for the handlers, and not for that point.

**Test.** `test_a_signal_waits_for_the_handler_of_a_job_whose_start_was_lost_with_a_disk` in `tests/coordinator/test_signals.py`.

**Cost.** After such a loss, signals also wait for the handlers of jobs that had only been queued.
