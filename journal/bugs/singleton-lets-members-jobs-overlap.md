# Members with templates each submit a job with `singleton`, and those run at the same time and lose updates

**Open.** `tests/known_issues/cases/singleton-lets-members-jobs-overlap/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: `docs/batch-scripts.md`, `singleton`
Trigger: An array with `--template` runs `sbatch -d singleton tally.sh` in each member. That script updates one file below `TOWLINE_WRITABLE`, or in a folder of `--writes`.
Expected: The three jobs run in turn, and the count is 3. With `TOWLINE_WRITABLE` it was so at the release.
Got: They run at once and complete, and the count is 1.
Cause: `_namesakes` in `coordinator/state/queue_calls.py` drops other members' jobs altogether, and with their files also the order.
Repeats: 2 of 2
Control: Passes without the template.
Avoid: Submit such jobs yourself, once the members have ended.
Made by: aadeb468
Found by: a model that tried to break the fixes
