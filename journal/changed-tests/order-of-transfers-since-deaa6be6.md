# Tests that changed when each site got one line of transfers

| Test | Change | Why |
|---|---|---|
| `store/test_urgency.py`: `test_places_go_by_urgency_…` and `test_periodic_work_keeps_only_a_short_queue_…` | Moved to `store/test_line.py`, with the same orders and the same numbers of places. | `Window` now takes transfers and measures time itself, so they run on a simulated clock. |
| `store/test_urgency.py`: `test_a_node_pauses_its_packs_…` | Moved to `store/test_line.py`, with the same four states through a real server. Each writer reports bytes. The line "it is never starved" is gone. | A writer that moves nothing now loses its turn. The trickle of one write a second for each waiting node was dropped on purpose: with 800 nodes waiting it is 3 GB/s, taken from the cuts that race a kill. A periodic cut now waits for as long as more urgent ones fill the file system, as it always did behind servers. |
| `pilot/test_moves.py`: `test_a_cut_does_not_build_on_one_that_is_out_of_reach` | It expects "cannot reach" for a killed server, and either that or "has lost" for a wiped one. | The message said "has lost" for both. The wiped server may still be starting when it is asked. |
| `coordinator/test_broken_simulated_builds.py`: `…counts_a_cut_of_an_older_epoch` | The storage is full for 145 s in place of 70. | The scene needs a restart during the outage, and a restart now waits for as long as the cut's 100 s of work. |
| `client/test_pins.py` | Its stand-in for the store has `avoid`. | The answer to a pin now names the absent servers. |
| `coordinator/test_broken_simulated_builds.py`: `the_servers_with_a_root_are_down` | Its cut is spread over the site's servers by hash. | Cuts no longer are. All 15 chunks lay on the stopped servers, so the broken build had nothing to delete. |
