# Tests that changed after failures by chance

The verdicts are model-labelled, apart from the author of the changes.

| Test | Change | Verdict |
|---|---|---|
| `promises/checker.py` | Inputs that no status has shown as the job's root | As strict. The checker used to crash on them, and now judges them with no excuse. |
| `site/test_doctor.py` | Answers about sites are delayed | Less sensitive at first, since every answer was delayed. As advised, only those with a problem now are. |
| `simulation/` | Nodes may carry copies | As strict; it is off by default. |
| `simulation/parts.py`, `rank_processes.py` | A restoring node is ready only once its processes are loaded | Stricter: it is ready later. |
| `promises/test_broken_builds.py`, "records are forgotten" | Another line of the loader is broken | As strict. Every row is still forgotten, and the same breach is required. |
