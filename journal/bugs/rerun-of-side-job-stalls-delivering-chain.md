# A side job's rerun replaces its delivered file, and the chain's next leg stays `paused` on that file

**Open.** `tests/known_issues/cases/rerun-of-side-job-stalls-delivering-chain/` shows it.

Kind: hang
Rank: 2
Area: Delivery
Promise: D8, B2
Trigger: A side job delivers a bad `mean.nc`. While leg 2 runs, the user reruns it, and the rerun replaces the file. No leg touches that file.
Expected: Leg 3 completes.
Got: It is `paused` with "Something that the job has not delivered is in the way. Move that elsewhere", which names the good file.
Cause: Leg 3 has the first try's version as an input. `Judge._pieces_if_superseded` in `store/server/delivery/judging.py` needs the note of `take_over`, and a rerun leaves none. By reading, a rerun of any earlier leg does the same.
Repeats: 2 of 2
Control: Passes with no rerun.
Avoid: Rerun a job of a delivering chain only once the chain has ended.
Made by: the fix of `rerun-of-completed-job-cannot-deliver`, before which the rerun itself never ended
Found by: a model testing chains with delivery, branches and reruns
