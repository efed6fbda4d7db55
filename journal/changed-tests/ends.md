# Changed tests of markers, background processes, the success check, levels and upgrades

Judged against `eda2cb8` by a model that had not written the changes.

| Test | Change | Verdict |
|---|---|---|
| `files/test_restart_sets.py`; the restart sets of `pilot/test_moves.py`, `image/test_processes.py`, `end_to_end/test_job_shapes.py` and `known_issues/test_nodes.py` | Deleted with the markers | Right. `test_between_steps.py`, `test_scripts_at_random.py` and `test_legs.py` compare the new form with a shell loop. The file of 812 lines was judged by its subject only. |
| `image/test_scripts.py`, three tests of a helper at a restart | Deleted | Stricter now: the helper is saved, or there is no checkpoint. It used to be dropped with a remark. |
| `image/test_scripts.py`, two tests of monitors | Deleted with the guesses | Stricter now: `test_background.py` wants the work whole or the job failed, also under `--max-time`. |
| `cli/test_paths.py`, an old log from an archive | `tar x` moved from the rank to `--before` | **Weaker,** and it hid a regression. The rank's case is back. |
| `cli/test_paths.py`, a success file behind a link | The marker went, and a passing run came | As strict. |
| `coordinator/test_levels.py`, pilots of another level | Deleted | Right: the handshake refuses them, which `upgrade/test_old_programs.py` tests with the real releases. |
| `upgrade/test_from_release.py`, the list of commits | Three that were no releases went, and `eda2cb8` came | Right. It gained held jobs and a job in each step. |
| The same, jobs in old pilots, and `down` | Moved to `test_old_programs.py` | As strict: equal bytes, no step repeated, and one start. |
| `upgrade/test_marker_jobs.py` | New | It kills the old daemons, so no test held a job with markers as the manual says. `test_documented_steps.py` does. |
