# A job restarts after an outage, you put a stop file or send a signal, and it is held back for as long again as the outage lasted, or until the job has ended

**Open.** `tests/known_issues/cases/put-waits-out-the-outage-again/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: broken promise
Rank: 3
Promise: `docs/steering.md`, "the signal or put waits until the job has caught up. It must have run as long as before", and "A job that is queued, held or moving gets it when it goes on."
Trigger: A job's site is cut off about a second after a checkpoint. The job stands still for `patience_s`, and restarts at another site. `towline put` then sends the file that stops the model.
Expected: The job had run for a few seconds beyond its checkpoint, so the file comes a few seconds after the restart.
Got: `put` says that the ranks "repeat the work that a restart has lost" for all 26 s that the job has left, and exits 1 with "the job ended first". The model runs far past the point at which it was to stop. The delay equals the standstill: 90 s by default, and hours where a job waits at a silent site for as long as its uncopied work took. Signals are held back alike, and `Client.signal` has then reported success.
Cause: src/towline/coordinator/state/lost_work.py:104 and 110, read. The lost time runs from the checkpoint to the end of the incarnation's span, and so includes the time in which the ranks were paused or suspended. The stopwatch that must make it up counts only time with no hindrance.
Repeats: 2 of 2, and once under load with a suspended rank
Control: The pilot is killed, so the job restarts with no standstill. `put` exits 0 after 2 s.
Fix: End the lost work where the ranks last could run: at the end of their lease, or at the start of the standstill that the job's timesheet already records. Ranks at a silent site run on until their lease ends, so do not end it at the last report. `is_overdue` multiplies the same figure by ten.
Found by: a model testing the record under faults
