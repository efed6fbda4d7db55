# Tests that changed when guesses gave way to rules

| Test | Change | Why |
|---|---|---|
| `batch/test_counted_steps.py` | Deleted | The search that it tested is gone. `test_every_way_to_count_a_whole_nodes_cores_gives_its_size` checks the number of ranks instead of a refusal. |
| `batch/test_reading.py` | The rows that expected a refusal for a count of cores, or none for a fallback to it, gave way to `test_a_whole_node_has_the_deployments_size`. | Such scripts now run with a real size. |
| `batch/test_options_against_slurm.py` | A step that fills a whole node is compared with Slurm's ranks. | It was refused, and so left out. |
| `end_to_end/test_script_sizes.py` | Four tests expect the node's ranks where they expected a failure, or give `--cores-per-rank` to get a step that does not fit. | The same. |
| `end_to_end/test_directives.py` | The step that does not fit has 2,000 ranks, not 2. | Two now fit a whole node. |
| `end_to_end/test_chains.py` | A leg of `test_a_call_submits_once_however_often_it_is_repeated` says `-N 2 -n 2`. | `-N 2` alone no longer means two slots, and the test names its nodes. |
| `store/test_delivery.py` | The window in which a crash repeats a file is calls 21 to 25, not 18 to 22, of 35 and not 32. | Three calls that keep a replaced version come before it. It is as wide as it was. |
| `client/test_listings.py` | 18 rows count more names, and the table for other jobs' names has gone. | Every name counts unless the listing is explained, whoever made it. |
| `end_to_end/test_stale_names.py` | The sound jobs no longer count the whole directory, filter a listing in a loop or in Python, or find their own files by `$1`. | Those now fail when the folder changes. The first test gains four uses that must fail. |
| `end_to_end/test_job_graphs.py` | A job without races no longer lists the shared folder, and a race may show as a listing or a removed name. | That listing is a race. Each failure is still checked against the graph. |
| `client/test_workflow_queue.py` | A tool's job with a stale file reads `FAILED`. | It is no longer exempt. |
| `store/test_removal_times.py` | The model of a poll that dates a file by the poll has gone. | A poll no longer does. `end_to_end/test_forwards.py` checks the same with the real fetch. |
| `pilot/test_step_ends.py`, `image/test_background.py` | A program behind `tail -f` that buffers is no longer expected to write its lines, unless it is a text filter. It must now print nothing at its end, as well as change nothing. | It is killed with the `tail`, and no longer disarmed. |
| `end_to_end/test_followers.py` | A follower without `--writes` fails even if its script names no changed path. | It may build the path. |
| `end_to_end/test_stale_names.py` | Members copy `*.nc` to a folder that they do not list. | A script's pattern counts in every folder that its shell lists, so another member's file there now fails the job. |
| `end_to_end/test_fetching_chains.py`, `test_order_of_polls.py`, `test_chains_run_again.py` | A leg that has a completed follower is no longer fetched to the submitted directory, or that is expected to be refused. | The directory only moves forwards. |
| `programs/test_profile_trials.py` | A variable that a profile's program may read is no longer looked for in that program. | Any may be read. |
| `pilot/test_traces.py` | Deleted | A trace is no longer told from other lines. Any that may hold the text fails the check. |
| `pilot/test_success_after_mpi_init.py` | Eight tests of legs without a launcher gave way to three of the rule. A script with a step no longer passes on its own words. | Such legs are no longer compared. |
| `cli/test_success_files.py` | `set -x` opens the script, and the failure has other words. | Later in a script it may reach into a step. |
| `end_to_end/test_left_behind.py` | A dynamically linked Go program is no longer moved. Its cut must be refused. | No image holds it. |
