# A leg of the stand-ins goes on with `rerun --from-checkpoint`, and after one poll no fetch brings its rows back

**Open.** `tests/known_issues/cases/resumed-legs-rows-never-come-back/` shows it.

Kind: wrong answer
Rank: 1
Area: Chains
Promise: W8, W4; `docs/paths.md`, "A job's lines are appended once, however often you fetch it"
Trigger: A leg that has queued its successor is cancelled, and goes on with `rerun --from-checkpoint`. It and the successor each append a year to a table. The user calls `sacct`, and then fetches both jobs.
Expected: `head year1 year2`
Got: `head year2`. The successor reads `COMPLETED`, and both fetches exit 0.
Cause: The rerun repeats the call under the first try's alias, so `client/workflows/adopting.py` adopts the successor as the first try's. The rerun itself has no alias and is not adopted, so only the successor's changes come back. The later fetch presumably takes the directory to have had the rerun's too. `branchs-next-leg-lands-in-parents-directory` has the same root.
Repeats: 3 of 3
Control: Passes if the user fetches both without a poll.
Avoid: Fetch the rerun before its successor ends, and before any poll.
Made by: a fix since the release, where the case passes
Found by: a model testing chains with delivery, branches and reruns
