# A drained job is stopped only once its cut counts

**Problem.** A drain moved jobs as a wall limit does: park, store, stop, and copy afterwards. If the copy could not be made, the cut was
[given up](bugs/drain-discards-work-while-a-store-is-full.md), though the pilot had most of an hour left. Backups and new credentials rely on drains.

**Decision.** `scheduler/drains.py` lets a job run on while too few sites can store. Otherwise its ranks stay parked until the cut counts. If the copy
is given up, they go on for twice as long as they stood still, and the move is tried again. A notice, a spent budget or the last moment before a wall
limit ends the wait. `coordinator/state/controls.py` does the same for a job with `--checkpoint files`, at its step's end.
The other options were weighed, and not built.

| Option | Why not |
|---|---|
| Only test beforehand whether a cut can count | The store may fail a moment later, or be filled by this very cut. |
| Stop the job, and never give its cut up | It would stand still for the whole outage beside a pilot that it could use, with one copy of its work. |
| Let the ranks run on during the copy | That work would be done twice. |
| Let the scheduler depart a job with `--checkpoint files` | It would claim slots elsewhere for a whole step, which may take hours. |

**Cost.** The drained site's slots are held during the copy, and the old ranks are stopped after it instead of beside it. Jobs whose link is busy take
turns, and run meanwhile. With too few fit stores, a drain does not end until one is mended or the pilots end.
