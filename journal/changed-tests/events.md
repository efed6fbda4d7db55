# Changed tests of signals, the promises and the simulation

Each line that these tests have lost or changed since `eda2cb8` was read by someone who did not write the change.

| Test | Change | Verdict |
|---|---|---|
| `promises/coupled_rules.py`, `owed_signals` | A first delivery is owed only after 21 calm seconds and the lost work, where it was owed after 6 s whatever the faults. | Weaker: with a fault every 5 s it hardly ever applied. A signal now needs a checkpoint, so the old limit cannot hold. Two rules that no fault excuses were added: a signal that the status shows as delivered is in each rank two steps later, and an ended job accounts for every signal. The lost work has gained the product's 2 s of slack. |
| `early_repeats` became `moved_signals` | A repeat must come within one step of the first, under any fault. | Stricter. |
| `promises/test_rules.py`, `test_broken_builds.py` | They follow those rules and the moved code. | As strict. |
| `promises/load.py`, `workload.py`, `campaign.py`; the simulation's restart sets | Markers are gone. A cut with `--checkpoint files` may hold no running step. | They tested what is removed. The new rule is exact. |
| `simulation/checker.py`, `MOVING_BEHIND_FENCES` | Any submission could be refused with that code. | Weaker. It is now excused only if another user's job has had an incarnation with no fence. |
| `_has_too_long_a_step` | A job with `--checkpoint files` may fail. | Needed, and narrow: the cause must be that one, and the step's longest time must exceed a wall limit. |
| `excuses_failure` | A job may fail for a lost put or tie. | Needed, and narrow: a fault must have destroyed that very root. |
| The checker's causes and `_judge_loss` | Types in place of words. | As strict. |
| `coordinator/test_signals.py` | Repeats are required at the very step, not within ten. The test of a pause before a repeat is gone. | Stricter. No clock places a repeat any more. |
| `coordinator/test_repeats.py`, `pilot/test_jobs.py` | They follow the new records and orders. | As strict. |
| `known_issues/test_outages.py` | The fast restart's test is gone. | Its signal now has no effect while no checkpoint can count, which `test_signals.py` checks. |
| `cli/test_paths.py`, the mapped path | `run` exits 1, as the job looks for a late file. | As strict. It also checks the message. |
