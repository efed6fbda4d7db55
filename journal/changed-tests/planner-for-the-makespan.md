# Tests that changed with the planner for the makespan

| Test | Change | Why |
|---|---|---|
| `scheduler/test_order.py`, an eighth of the main job | It asks for even computers, no submission and pilots that are offered after 3 s, which were the only choices before. Its limit of 1.13 stays. | The timetable's defaults are now those of the real runs. |
| `sim/test_simulate.py`, short memory | It reads the cause `pauses` in place of `cuts`. | Periodic cuts have a cause of their own. |
| `coordinator/test_queue_calls.py`, a recount that never ends | It waits for the last upload to be closed, within the same 30 s, where it looked when the caller had completed. | The next job's inputs are gathered after that, under a hold of their own, so the look could fall into that moment. It did so before the planner changed too. |
