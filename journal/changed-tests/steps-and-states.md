# Changed tests of the pilot, the fabric, the coordinator and the scheduler

Each line that these tests have lost or changed since `eda2cb8` was read by a model that did not write the change.

| Tests | Change | Verdict |
|---|---|---|
| Most in `tests/coordinator` | They follow renamed fields and classes, such as `run` to `incarnation` and `ending` to `exit`. | As strict |
| `test_jobs`, `test_node`, `test_proxy`, `test_moves`, `test_early_launches`, `test_simulation_finds` | They check a cause's type in the place of its words. | As strict, and one now checks the node too |
| `test_one_wipe_that_destroys_a_stuck_cut_...` | It waited for copies to arrive before the wipe. | Weaker, since a wipe during a copy was no longer tried. It now runs both ways, and neither may restart the job. |
| `test_a_cut_is_still_waited_for_if_a_store_server_is_away_with_the_agent` | It waits until the freed room is known. | Right. Until then the scheduler has a second, valid reason for a new run. The assertion is the same. |
| `test_a_signal_that_comes_again_is_answered_...` | It waits for the ranks' steps, and delivers for real. | As strict |
| `test_signals`, `test_a_signal_reaches_the_ranks_once_...` | A repeated signal must come at the same step, where ten steps off used to pass. | Stricter |
| `test_a_large_job_is_cut_and_copied_after_a_signal_...` | Removed with the scheduler's event | Right, since each signal now has a checkpoint by design. So nothing bounds what a stream of signals costs the storage. |
| Eight tests of restart markers in `test_moves`, one each in `test_controls` and `test_stalls` | Removed with the markers | Right. `test_between_steps` and `test_uncut_steps` keep their points: a failed step is never saved, helpers, and holds. |
| Two in `test_excess`, two in `test_levels`, one in `test_halts` | Removed, since pilots of older releases no longer run | Right |
| `test_broken_simulated_builds` | Each fault is put into the renamed code. One now prepares only the first node, where it prepared none. | As strict: that fault is harder to catch. |
| `test_collectives`, `test_spawn`, `test_records` | Named levels, a fuller message, version 3 | As strict |
