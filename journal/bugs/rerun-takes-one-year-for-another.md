# A driver submits one script for two years, and after its rerun a fetch silently doubles rows

**Open.** `tests/known_issues/cases/rerun-takes-one-year-for-another/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: `docs/cycles.md`, "Variables tell several such calls apart"
Trigger: A driver runs `sbatch --export=ALL,YEAR=$year` twice. The user fetches all, removes the first year, reruns the driver and fetches.
Expected: The new second year repeats the old second year.
Got: The new first year repeats it, and its row comes twice.
Cause: `EarlierCalls.take` in `coordinator/state/repeated_calls.py` ignores variables once one alike call is left.
Repeats: 2 of 2
Control: Without the removal it passed only 8 of 11 times. Otherwise new jobs matched no old one: a second fault, of unknown cause.
Avoid: Fetch a rerun to a new folder.
Made by: no fix; d0993019 mended another shape of it
Found by: a model testing the recent fixes
