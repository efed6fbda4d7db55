# Second readings since `1f2d0dd5`

A model that wrote none of these changes read them. The verdicts are model-labelled.

| Change | Verdict |
|---|---|
| `99a0361b` and `3d551dac`: the checker and a cancelled delivery | Right by `docs/delivery.md`, and narrow: it needs both a cancel and a status that says that files are missing. It is wide in one respect. In that state any `hist.N` of one record's size passes as a first version, also one that the program never revisits. Every other run compares those bytes. |
| `c9c660ad`: a Slurm limit | A little looser, and rightly: Slurm rounds to minutes, so the test waits for the limit to fall to its bound. |
| `528c8888`: a job graph's refusal | As strict. The pattern covers each wording that the client has for it, and no other. |
| `453af4d6`: gates in `image/test_moves.py`. `7540531d`: blocks that are present | As strict. |
| `7a56a186`: a delivery that is given up | Stricter. |
| [A server's intake](intake.md) | As strict. The counts follow from two requests at each server. |
| [Wiping a running server](wiping-a-running-server.md) | As strict in what it asserts. It no longer meets a half-deleted folder, as its author says. |
| [Lost nodes](lost-nodes.md) | Right. The deaf node's test no longer shows that its incarnation ends. Tests of other faults of a node show that, and the same code serves all. |
| [The planner](planner-for-the-makespan.md) | The recount is as strict: an upload that stays open still fails it. The eighth of the main job keeps its old, ideal conditions, so its limit of 1.13 says nothing of the timetable's new defaults. |
| [Pages listed in C](many-ranks.md) | As strict, and the sparse mapping's test can no longer pass by counting nothing. |
| `net/test_watchdog.py` with `poll`; `coordinator/test_silent_sites.py` | As strict; stricter. |
