# Second readings since `18528a26`

A model that wrote none of these changes read their diffs. The verdicts are model-labelled.

## Older changes that had no second reader

| Change | Verdict |
|---|---|
| `promises/machines/campaign.py`: heavy users | Stricter. They only add load, and the same checker judges their jobs. Shapes of one name now get one stock run, and by their definition they give one result. |
| `upgrade/test_half_done_chains.py`, `test_queued_arrays.py`: `--no-chain` | As strict. The option is what `wait` did before, and each later leg is still awaited by name and compared. Neither test shows that a plain `wait` follows a chain that an old release began. |
| The first of them: `deaa6be6`, and a removed second leg | Stricter. The one new combination that expects a failure requires its cause, and none that passed before may fail. |
| `files/test_local_behaviour.py`: the oracle's access times | A little looser. Towline need no longer move the access time of a name that the command does not mention. It still may move none that the disk did not, and all other times are compared as before. |
| `site/fake_queue.py`; `coordinator/test_spare_copies.py`; `end_to_end/test_delivery.py`, a file in the way | Stricter |
| `site/test_ec2.py`, a worker that loses its agent | As strict. It waits longer for the same end. |
| `coordinator/test_storage_upkeep.py`, making room | Stricter: the stopped server surely holds a part. |
| `coordinator/test_broken_simulated_builds.py`, two scenes | As strict: each broken build must still be caught. One scene now spreads a small cut by a patch, which stands for a large cut. |
| `coordinator/test_simulation_finds.py`, destroyed inputs | It tells the checker a true fact of the scene. The job's outcome is judged as before. |
| `coordinator/test_unasked_cuts.py`, `test_stuck_copies.py` | As strict. They follow the new requests. |
| `coordinator/test_queue_calls.py` | As strict, but an upload may close up to 30 simulated seconds after its caller's end. |
| `coordinator/etcd/test_etcd.py`, flipped bits; `coordinator/test_daemon.py`, a wiped mirror | As strict. They wait for what the fault needs. |
| Jobs that wait for a file, in `end_to_end/test_cycles.py`, `pilot/test_moves.py`, `pilot/test_steps.py`, `cli/test_run.py`, `site/test_slurm.py` and `known_issues/test_programs.py` | As strict or stricter: the fault now surely meets a running job. |
| `end_to_end/test_clocks_of_legs.py` | Stricter |
| `pilot/test_moves.py`, a cut out of reach | Stricter for a killed server. For a wiped one it accepts either cause, and the next cut must still be whole. |
| `pilot/test_prefetch.py` | Stricter. Its wait for the chunks has lost its own limit, so a failure takes the test's ten minutes. |
| `end_to_end/test_legs.py`: `--ranks-per-cell 1` | The same assertions, but these legs no longer run with the default cells. |
| `other_mpis/test_habits.py` | Towline's side is unchanged. Only stock Intel MPI no longer confirms two cases. |
| [Files that no checkpoint has](looking.md) | As strict. The job still has several nodes, but no longer can span sites. |
| [The Go tool](go-tool-after-a-move.md) | Its successor requires that the cut be refused, which is today's behaviour. No test moves such a program any more. |

The changes in [tests of guesses that became rules](silent-results-since-deaa6be6.md) and of [cells](cells-since-deaa6be6.md) follow changed behaviour and inject no faults. Apart from those above, they were not read.

## New changes

| Change | Verdict |
|---|---|
| [Two voters](two-voters.md): the wait's message, and the known issue | As strict. The fixed case is now a test that must pass. |
| The same: a simulated agent with an older state has an empty mark | Narrower than a real disk, which would bring an older mark. The manual excludes that only beside an older disk at the coordinator, and the rest is left to `voters.py`. The campaigns with a lone coordinator rewind real agents' disks. |
| The same: `TOWLINE_POLLS_ONLY` in the stand-ins' tests | The same assertions, but most tests of the stand-ins no longer run with the default, in which files also come back in the background. |
| [Access times and matching](access-times-and-matching.md) | The times are stricter again: the excuse above is gone. The broken build is as strict, and so are the tests of earlier levels. |
| [Asking for turns](asking-for-turns.md) | As strict: the counts are still exact, and the slow server is left for one other. |
| [Head starts](head-starts.md) | A little looser. The ranks' parent and the router can supply most of the awaited growth, so that test may no longer meet a full cache. Its result is compared as before. |
| [Pipes, mappings and TCP](pipes-mappings-and-tcp.md) | As strict. What was refused now has tests that it works, and the old refusals are still required of an earlier release's job. |
