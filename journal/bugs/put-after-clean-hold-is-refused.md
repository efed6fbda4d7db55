# The user holds a job and puts a file, and with no fault `put` waits for two minutes and then says that "a restart has lost work"

**Open.** `tests/known_issues/cases/put-after-clean-hold-is-refused/` shows it.

Kind: broken promise
Rank: 3
Area: Ends
Promise: docs/steering.md, "A job that is queued, held or moving gets it when it goes on."
Trigger: A hold that comes close to a periodic checkpoint. It is a race, which about one hold in four meets with `--checkpoint-every 1s`.
Expected: The file is taken at once.
Got: The hold's checkpoint counts, and `hold` exits 0. The put "waits for a checkpoint" for `patience_s`, and is then refused. The job has never restarted.
Cause: Not found. By reading, `stands_at_checkpoint` (coordinator/state/tied_events.py:17) is false, perhaps since a further cut was asked for and never taken. Other users of that function would then also see lost work.
Repeats: 5 of 5
Control: No periodic checkpoints. All 48 puts of two runs were taken.
Known: no. Row B52 of known.md is near it.
Fix: A hold that has saved all of a job's work must record that.
Found by: a model that ran another case's control
