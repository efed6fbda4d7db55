# Tests that changed for a steady CI

[The decision](../steady-ci.md) has the causes. The verdicts are model-labelled, by the author of the changes.

| Test | Change | Verdict |
|---|---|---|
| `wait_until`, `wait_for`, and the waits of `Rig` and `Mesh` | Time in which the machine kept tasks waiting is not counted, up to four times the limit. A long wait rests between costly looks. | The same on an idle machine |
| `known_issues/test_cases.py` | Runs only when named | None of its cases could fail. |
| Hypothesis | Fixed examples, and no deadline | One test had drawn new examples in each run. |
| `pilot/test_random_scripts.py`, `batch/test_options_against_slurm.py`, `end_to_end/test_directives_against_slurm.py`, one test of `test_stand_ins.py` | Compared with Slurm's kept answers | The same comparisons. A new version of Slurm is no longer noticed until the answers are deleted. |
| `promises/test_campaigns.py` | After their random faults, two campaigns preempt pilots until what they assert was at stake. | As strict; the faults and seeds are unchanged. |
| `end_to_end/test_cycles.py`, two tests each of `pilot/test_moves.py` and `cli/test_run.py`, one of `site/test_slurm.py` | The job waits for a file instead of a time. The last also waits until Slurm has ended the pilot. | As strict |
| `end_to_end/test_clocks_of_legs.py` | Waits until the script's clock is ahead | Stricter: its second half could pass with no step. |
| Flipped bits in `coordinator/etcd/test_etcd.py`, the wiped mirror in `coordinator/test_daemon.py` | Wait for the disk instead of a fixed time | As strict, but the mirrors need no longer fill within 2 s. |
| `store/test_server_lists.py` | Restarts the servers in another order | As strict |
| `simulation/users.py` | A user stops polling a job that the test has removed. | As strict for every other job |
| `install/test_level_names.py` | Level 6 is now that of a release. | As strict |
| `promises/checker.py` | A job's submitted inputs need two copies only until its status shows those that have gained other jobs' files. | Allows one thing more, which the product always did: the first root is never read again. The new root is audited as before. |
| `pilot/test_steps.py`, a step with a failed task | The step lasts until three cuts have met it. | Stricter |
| `network/test_verbs.py` | Waits in the emulated guest may take ten times as long. | They only end a hang. |
| `known_issues/test_outages.py` | One job waits for a file, and three coordinators are killed in another order. | As strict |
| `other_mpis/test_habits.py` | Two cases are no longer run under stock Intel MPI, which hangs in them on some machines. | Towline still runs both. |
| `store/test_slow_gateway.py` | The gateway that a copy takes first is the slow one. | Stricter: every run meets it at once. |
| `Command`, and the lab's `towline` | Their limits stretch as those of `wait_until` do. NetPIPE's test may take 30 minutes while it makes progress. | The same on an idle machine |
| `store/test_urgency.py`, a slow server | The stores are in memory, and the write begins once the lag is that of finished commits. | As strict |
| `store/test_hangs.py` | The first write has no empty or one-byte chunk, which a later one could share. | As strict |
| `known_issues/test_programs.py` | Two programs wait for a file instead of 15 s. | As strict |
| `coordinator/test_queue_calls.py`, a rerun of a chain | Waits for the leg's end | As strict |
