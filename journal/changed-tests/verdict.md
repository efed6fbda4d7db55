# Tests that changed with the verdict on stale versions

| Test | Change and reason |
|---|---|
| `test_job_graphs.py`, through the stand-ins and under `run` | Each job reads every file, and so races with unordered writers. What each saw and left is checked as before, but a stale read may now fail it, and nothing else may. A second form reads only what nobody races for, and must never fail. |
| `test_late_inputs.py`, of `wait` and `fetch` | It expects status 1. Status 0 was the bug. |
| `test_workflow_queue.py`, of a late file | The warning for subfolders is gone. `test_rivals.py` tests both outcomes on real jobs. |
| `test_deferred_races.py` | It reads the vain looks from their new place. |
| `known_issues/test_stand_ins.py` | Replaced by `test_rivals.py`. Its job could read the input before the edit, and then rightly completes, so the new one is held back. |
| `upgrade/test_half_done_chains.py` | Nothing ordered its early reader with the fourth leg, which appends to the table, so the reader rightly failed when it lost that race. The fourth leg now waits for it. No assertion has changed. |
| `test_job_graphs.py`, the raced forms | Stricter. They accepted any stale read. Now the named file must be one that the user or an unordered job changes while the named reader may run. |


A model that did not write these changes found them as strict, but for the raced graphs, which accepted any failure for a stale read. It also found one excuse of the simulation wider than before, that of a `lost` refusal, which has been narrowed again.
