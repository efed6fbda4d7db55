# Tests that changed after failures by chance

The verdicts are model-labelled, apart from the author of the changes.

| Test | Change | Verdict |
|---|---|---|
| `promises/checker.py` | Inputs that no status has shown as the job's root | As strict. The checker used to crash on them, and now judges them with no excuse. |
| `site/test_doctor.py` | Answers about sites are delayed | Less sensitive at first, since every answer was delayed. As advised, only those with a problem now are. |
| `simulation/` | Nodes may carry copies | As strict; it is off by default. |
| `simulation/parts.py`, `rank_processes.py` | A restoring node is ready only once its processes are loaded | Stricter: it is ready later. |
| `promises/test_broken_builds.py`, "records are forgotten" | Another line of the loader is broken | As strict. Every row is still forgotten, and the same breach is required. |

These two failed in a CI run of `1f2d0dd5`. In both the product was right.

| Test | Cause | Change |
|---|---|---|
| `site/test_slurm.py`, the wall limit | Slurm gives the time left in whole seconds. A pilot that was up within Slurm's first second showed 420.5 s for a limit of 420. | It compares whole minutes, and holds the job until the queue has been asked. The site's own limit is 60. |
| `end_to_end/test_job_graphs.py` | The user's edit came before a job's listing, and the job rightly failed, in words that the test did not know. | It knows each wording of a missed file, and still requires a rival for that very file. Both sides of each race were forced with sleeps. |

These changed after the runs with stalls. Their verdicts are in the second readings since [`1f2d0dd5`](second-reading-since-1f2d0dd5.md) and [`18528a26`](second-reading-since-18528a26.md).

| Test | Change |
|---|---|
| `image/test_moves.py`, three tests | The program waits for the moves that the test requires. |
| `net/test_watchdog.py`, the idle peer | `poll` in place of `select` |
| `site/fake_queue.py` | A job is known by its start time too. |
| `end_to_end/test_delivery.py`, a file in the way | The destination must also be cleared up. |
| `coordinator/test_spare_copies.py`, three full sites | Eight seeds in place of one |
