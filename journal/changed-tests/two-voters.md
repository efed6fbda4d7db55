# Tests that changed with two voters

| Test | Change | Why |
|---|---|---|
| `test_a_request_that_waits_for_a_witness_says_which_and_how_to_end_the_wait` | The other site's agent is down too. | With it up, the coordinator no longer waits. The message that is checked is the same. |
| `known_issues/test_outages.py`, the lone coordinator with one server down | Replaced by `coordinator/test_quorum.py`, and by an expected failure for a whole site. | That bug is fixed. |
| `simulation/agents.py`, `stub_ranks/site.py` | Their agents serve marks. A simulated agent that comes back with an older state has an empty mark. | An older mark beside an older disk at the coordinator is outside the promise. `simulation/voters.py` tries older marks beside a sound one. |

## Changed at the same time

| Test | Change | Why |
|---|---|---|
| The `sh` fixture of `test_stand_ins.py`, `upgrade/test_half_done_chains.py`, and the cases of `known_issues` | They set `TOWLINE_POLLS_ONLY`. | Each chooses when files come back, and a background poll would race with it. `test_watching_drivers.py` runs with the default. |
| `test_an_array_goes_on_for_as_long_as_its_members_later_legs_do` | The third member submits two jobs of another name, and not one. | A lone job of any name is now a leg, as it already was for `fetch`. |
| `site/test_bad_nodes.py`, the first test | Its stand-in for Slurm answers two more calls, and it also checks one failed node of three. | Such a pilot now goes on. |
