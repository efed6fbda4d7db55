# Tests that changed with two voters

| Test | Change | Why |
|---|---|---|
| `test_a_request_that_waits_for_a_witness_says_which_and_how_to_end_the_wait` | The other site's agent is down too. | With it up, the coordinator no longer waits. The message that is checked is the same. |
| `known_issues/test_outages.py`, the lone coordinator with one server down | Replaced by `coordinator/test_quorum.py`, and by an expected failure for a whole site. | That bug is fixed. |
| `simulation/agents.py`, `stub_ranks/site.py` | Their agents serve marks. A simulated agent that comes back with an older state has an empty mark. | An older mark beside an older disk at the coordinator is outside the promise. `simulation/voters.py` tries older marks beside a sound one. |
