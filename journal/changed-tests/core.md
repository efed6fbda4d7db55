# Tests changed since 30c39928, outside web and install

Judged from their differences, by a model that wrote none of them.

| Files | Verdict |
|---|---|
| `promises/checker.py` | Relaxed, and sound: a checkpoint needs no second copy once the output has counted, and the output then does. `test_delivering_rules.py` pins both sides. |
| `promises/delivering_rules.py` | Weaker: files may stay in `.towline-delivery/` if the end took over `patience_s`. Other strays and all missing files still count. The coordinator gives that step up on purpose, as it only saves room. The old rule would need either a job that does not end while a site is away, or a stored duty that outlives the job. Neither is cheap, so it stands. |
| `promises/load.py`, `nemesis.py`, `stage.py`, `workload.py` | As strict: additions, and a timing that defaults to the old one. |
| `promises/users.py` | As strict: it blanks only two new fields. |
| `simulation/__main__.py`, `world.py`, `users.py`, `parts.py`, `ranks.py` | As strict: ensembles are off by default and draw nothing. |
| `simulation/checker.py`, `events.py` | The new excuse and the parent's events are for ensembles and branches. |
| `simulation/commits.py` | Stricter. |
| `upgrade/` | No file changed. |
| `fence/test_privacy.py` | Was weaker: it struck a path with the token from every answer. Now it does so only from the user's own `status`. |
| `network/test_carrier.py`, `stale_sender.py` | As strict: it asserts that no stale packet was accepted, and that a right one is. It no longer waits for the rank to complain of that one's rubbish, which was only the control. |
| `pilot/test_steps.py` | Its limit had gone from 50 bytes to 60, and is 50 again. |
| `pilot/test_success_after_mpi_init.py` | Follows the new contract, but had lost the step that shows an earlier log. That hid [a bug](../bugs/last-step-shows-an-earlier-legs-log.md), and is back. |
| `pilot/test_random_scripts.py`, `support/launcher_lines.py` | Towline still runs `-i in.%t`. The reference is now an equivalent command, so Slurm no longer vouches there for that option's meaning. |
| `store/test_bytes_read.py` | The bounds are the same. Slightly weaker: restarts replace the wait, so it no longer shows that a running server's checks grow old. |
| `programs/test_profile_trials.py` | Stricter: it compares with a real login shell. |
| `coordinator/test_promises.py`, `test_earlier_records.py`, `test_needs.py`, `cli/test_needs.py`, `other_mpis/test_habits.py`, `fabric/programs/habits.c` | Stricter, or additions. |
| `files/`, `image/`, `fuzz/`, `known_issues/test_nodes.py`, `support/slurm.py`, `support/soft_roce.py` | Imports, names and rigs. No assertion changed. |
| The rest of `known_issues/` | Expected failures that were fixed or narrowed, and two that [manual.md](manual.md) judges. |
