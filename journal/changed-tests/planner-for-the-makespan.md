# Tests that changed with the planner for the makespan

| Test | Change | Why |
|---|---|---|
| `scheduler/test_order.py`, an eighth of the main job | It asks for even computers, no submission and pilots that are offered after 3 s, which were the only choices before. Its limit of 1.13 stays. | The timetable's defaults are now those of the real runs. |
| `sim/test_simulate.py`, short memory | It reads the cause `pauses` in place of `cuts`. | Periodic cuts have a cause of their own. |
| `coordinator/test_queue_calls.py`, a recount that never ends | It waits for the last upload to be closed, within the same 30 s, where it looked when the caller had completed. | The next job's inputs are gathered after that, under a hold of their own, so the look could fall into that moment. It did so before the planner changed too. |
| `scheduler/test_paces.py`, nobody moves for a slow node with no spare | Removed. `test_turns_on_a_node_that_is_a_little_slower_are_long` has the same case, and bounds both the moves and the spread. | Members now take turns on such a node. |
| `scheduler/test_paces.py`, the member that is behind gets the one free slot | Turns are switched off. | With them no member falls so far behind, and the test is about the queue's order. |
