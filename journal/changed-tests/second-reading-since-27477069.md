# A second reading of the tests that changed since `27477069`

A model that wrote none of these changes read the diff of every test file that existed at `27477069`, up to `3dcc2f0a`. The verdicts are model-labelled.
Files that only gained tests are not listed. No seed was changed, and no time limit was raised. Where a row says so, the earlier test was run against the new code.

| Test | Change | Verdict |
|---|---|---|
| `coordinator/test_early_launches.py`: a lost cut, a new leader, and the broken build beside them | The fault waits for the old ranks' stop. | **It was loosened in timing:** no test had these faults while the ranks were parked. Since `3dcc2f0a` both timings are tried, with more assertions, so it is stricter. |
| `scheduler/test_order.py`: departures are brought forward, and a job that left too early runs on | They patch `LONGEST_LEAD_S` to 0. | **They were loosened in workload:** both fail without the patch. Since `3dcc2f0a` each has a twin at the real setting, so they are as strict. |
| `coordinator/test_silent_sites.py`: a store server is away with the agent | The site grants no pilot from the kill on. | **It was loosened in workload,** though the earlier test passed unchanged. `3dcc2f0a` has put that back. |
| `pilot/test_success_after_mpi_init.py`: a script with steps cannot give the text | After an only step, it can. Three unsound scripts are new. | Follows `docs/jobs.md`. But the new rule passed wrong results that the earlier one failed, and `6251f801` mends most. One is left: `./prep >prep.log; srun ./model >model.log; ./plot; tail *.log`, where only `prep` gives the text and `model` has no MPI. |
| `cli/test_success_files.py`: the trace of a script | Another message | As strict. The job still fails. |
| `end_to_end/test_stale_names.py`: Perl's `<in/*>` | Another job's file now gives a note. | Follows `docs/workflows.md`. The failure is kept for the user's file, and for a writer that had ended. The note is asserted. |
| `known_issues/cases/poll-after-fetches-in-order-fails-legs` | Removed for a test in `test_stand_ins.py` | As strict in its assertions. The test submits the second job after the first fetch, and the case did so before. The case passes too. |
| `scheduler/test_safety_cuts.py` | Replaced by `test_known_ends.py` | Follows `docs/scheduling.md`, and is stricter: the earlier cut must be copied, cuts of twelve times the usual are tried, and little unsaved work or a queue spares none. The fall-back to the earlier cut is now in `test_last_cuts.py`. |
| `scheduler/test_order.py`: a job under notice runs on | The last cut has 25 s in the place of 30. A first cut must come at once. | Follows `docs/scheduling.md`, which gives twice a cut and 5 s. |
| `scheduler/test_paces.py`: each of many members leaves more time | Removed | Follows `docs/scheduling.md`, which has dropped that rule. |
| `scheduler/test_checkpoints.py`, `test_spanning.py`, `test_transfers.py` | The stop follows the count or the kill's approach. | Follow `docs/scheduling.md`. Each also forbids the earlier stop. |
| `scheduler/test_excess.py`, `support/scheduling.py` | The stand-in also says that a cut counts. | As strict |
| `coordinator/test_last_cuts.py`: the stay is not redone | The ranks are parked, and nothing may be repeated. | Follows `docs/scheduling.md`, and is stricter. The faults are the same. |
| `coordinator/test_promises.py`: an inherited rescue | Exactly two checkpoints | Follows `docs/scheduling.md`. The bounds on progress stand. |
| `pilot/test_moves.py`: a cut does not build on one out of reach | A move's first cut must succeed. | Follows `docs/storage.md`, and is stricter. |
| `coordinator/test_broken_simulated_builds.py`: pages of a failed cut | It leaves out the same call on another line. | As strict |
| `simulation/rank_processes.py`, `disks.py`, `links.py`, `wire.py` | They follow new interfaces. | As strict. The simulation has no host that is parted from its gateways, and no query that hangs. |
| `image/test_storing.py`, `image/node.py` | The shortage is pretended in the node's account. | As strict. The rule for what may be lent is now tested apart, in `test_node_memory.py`. |
| `coordinator/test_timeline.py`: an array goes on with its later jobs | A member with running side jobs counts as running. | Follows `docs/monitoring.md`. |
| The rest of `test_timeline.py`, `web/test_members_behind.py`, `client/test_adopting.py`, `support/call_statuses.py`, `support/members.py` | Made-up statuses carry their place in the chain, and their silence. | As strict for the views. Which job is the next leg is now given to them, and `test_whole_chains.py` tests that choice. |
| `end_to_end/test_chains_run_again.py`: a rerun's last leg | The right lines with no option. A refusal only after the user's edit | Stricter |
| `end_to_end/test_installed_programs.py`: a plug-in left behind | The words `job 21` are left out of a search. | As strict |
| `coordinator/test_records.py`, `test_earlier_records.py`, `install/test_level_names.py` | Version 5, and level 7 | As strict |
| `upgrade/`, `end_to_end/test_script_sizes.py` | One more release, one more directive, and more assertions | Stricter |
| `support/command.py` | `status=None` takes any status. | As strict. No earlier test passes it. |
| `client/test_pins.py`, `test_rivals.py`, `test_workflow_queue.py`, `test_workflow_restores.py`; `end_to_end/test_stuck_and_crashed.py`; `pilot/test_lead_checkpoints.py`; `store/hardware.py`, `test_streams.py`, `test_disk_errors.py`, `test_ownership.py`; `support/rig.py` | New names, and new fields of stubs | As strict |
| `end_to_end/test_cells.py`: the cells in a status | It compares two fields of a record that has grown. | As strict |
| `fabric/test_cells.py`: a change to a node's own disk | The cause is `PrefersWholeCells`. | Follows `docs/cells.md`. A job whose cells fit no nodes now goes on with a warning, where it failed. |

The tests of the first three rows have since been [made strict again](known-ends.md#made-strict-again): the faults also strike while the ranks are parked, both tests of the order also run at the real `LONGEST_LEAD_S`, and the stub is gone.
| `simulation/`, for one fault in a storm | Rates, larger images, queue waits and the silence can be set. A pack is laid out as a real one. | As strict. The defaults are as they were. |
