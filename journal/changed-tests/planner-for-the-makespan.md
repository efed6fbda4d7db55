# Tests that changed with the planner for the makespan

| Test | Change | Why |
|---|---|---|
| `scheduler/test_order.py`, an eighth of the main job | It asks for even computers, no submission and pilots that are offered after 3 s, which were the only choices before. Its limit of 1.13 stays. | The timetable's defaults are now those of the real runs. |
| `sim/test_simulate.py`, short memory | It reads the cause `pauses` in place of `cuts`. | Periodic cuts have a cause of their own. |
