# Tests that changed when one server began to deal out a site's copies

| Test | Change | Why |
|---|---|---|
| `store/test_urgency.py::test_only_a_more_urgent_copy_gives_up_on_a_fetch_that_is_held_back` | Moved to `store/test_dealer.py` | The rule is the dealer's now. It counts the fetches for both urgencies. |
| `store/test_copies.py::test_a_warm_up_connects_...` | Moved to `store/test_wide_copies.py`. It expects two streams to each of two sources, where it expected 12 more sockets. | A warm-up no longer dials every source, and the sockets that a server opens at its start could pass the old count. |
| `store/test_copies.py::test_damage_is_found_and_repaired`, `store/test_collection.py::test_a_server_that_misses_a_collection_...` | They strike the server that holds a given chunk, and not server 0. | A copy goes to whichever servers are free, so server 0 may hold nothing. |
| `store/test_disk_errors.py::test_a_server_that_cannot_read_what_it_writes_...` | Its data is written as an upload. | That lies on both source servers, so both targets are dealt some. |
| `store/test_copies.py::test_a_chunk_crosses_between_sites_once`, `store/test_bytes_read.py::test_the_source_reads_a_root_once_at_any_rate` | They allow for the bytes of the fetches that the dealer has logged as repeated. With no such line they are as before. | A server that a busy machine stalls for 2 s rightly has its fetch repeated. `store/test_dealer.py` checks, on a simulated clock, that nothing else is. |
| `coordinator/test_simulation_finds.py`, `fail_once_the_inputs_are_destroyed` | The scene tells the checker that the wiped chunks never come back. | Stores keep all that a missed root may have named. The checker allows that only for chunks that it knows to have vanished, and the scene passed only while no cut was under way at the wipe. |
| `coordinator/test_unasked_cuts.py`, `coordinator/test_stuck_copies.py` | A store that takes no write refuses `Fetch` in place of `Pull`. A delayed pull passes its reply on. | The requests have changed. |
| `store/test_packs.py::test_tries_to_store_an_output_take_its_room_only_once` | A try that fails waits for its messages that are still under way. | It failed once with six chunks stored twice. In 9 of 48 runs a failed try's last messages outlasted the collection and ran beside the next try's, and 2 failed. With the wait, none of 48 did. |
