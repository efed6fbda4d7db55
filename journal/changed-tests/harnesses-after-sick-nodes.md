# Lines that the fault harnesses lost after `a94d4b0`

Read by a model that wrote none of these changes.

| Files | Change | Verdict |
|---|---|---|
| `promises/campaign.py`, `nemesis.py`, `checker.py` | A choice of sick faults, and rules for delivery | As strict. The checker's two new allowances are judged with their parts. |
| `simulation/kernel.py`, `loop.py`, `nodes.py`, `queues.py`, `rank_processes.py`, `ranks.py`, `wire.py`, `world.py` | Hung disks, and sick, slow and suspended nodes | Stricter, though every seed now draws other faults. |
| `simulation/fencing.py`, `stores.py` | `CheckRoots` takes the place of `SweepRecent` | As strict. |
| `simulation/stores.py` | A collection is delayed at its first `MarkRoots` only | Each collection is still delayed, and a fault can still strike at any request. A long pause between its later requests is not drawn. |
