# A side job delivers an old restart file a second time, after the next leg's newer one, and an archiver overwrites the only copy of that

**Open.** `tests/known_issues/cases/side-job-delivers-old-version-again/` shows it.

Kind: loss
Rank: 1
Area: Delivery
Promise: D1 ("each version once"); `docs/delivery.md`, "You may move it away"
Trigger: Leg 1 writes `restart.nc`, takes its checksum, and submits leg 2 and a slow plot, which never touches the file. An archiver moves delivered files to tape. There is no fault.
Expected: Year 1 arrives, then year 2, and nothing more.
Got: Year 1 arrives again when the plot ends, and takes the place of year 2 on tape. The stores have dropped year 2, and all three jobs are `completed`.
Cause: The stores keep year 1, since leg 1 read it, so the plot has it as a stored input. `Judge.look_at` in `store/server/delivery/judging.py` returns at `if not status` before `_pieces_if_superseded`, and asks no neighbour's list whether that version has arrived. `failed-legs-file-arrives-after-its-successors` has the same effect by another way.
Repeats: 3 of 3
Control: Passes with no side job.
Avoid: Give each leg's files names of their own, or move none away until the chain has ended.
Made by: no fix
Found by: a model testing chains with delivery, branches and reruns
