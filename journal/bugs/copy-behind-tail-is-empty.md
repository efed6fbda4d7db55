# A script keeps a digest with `tail -f model.log | grep ... > digest &`, stops nothing itself, and the job completes with the digest empty.

**Open.** `tests/known_issues/cases/copy-behind-tail-is-empty/` shows it.

Kind: loss
Rank: 3
Area: Launchers
Promise: docs/jobs.md, "Background processes": "A lone `sleep` or `tail -f` is not waited for." src/towline/pilot/image/leftovers.py, of `grep` behind `tail -f`: "Such a process may still hold lines, so it must not be killed." docs/batch-scripts.md does say that what a script leaves running is killed, and Slurm would kill it too.
Trigger: That pipeline in a batch script. A plain `tail -f log > copy &` was whole in five tries, also across nodes.
Expected: The 30 lines, as when `tail` is ended first, which Towline does for a rank's script.
Got: An empty file, and "grep, tail still ran in the background, and was killed".
Cause: src/towline/pilot/image/leftovers.py:66-71 kills `tail` and its filter together, so the filter never writes its buffer. Seen.
Repeats: 2 of 2
Control: With `grep --line-buffered` the digest is whole.
Known: It was on the list of bugs without a script.
Fix: At a batch script's end too, end the idle tools first, and then let the filters finish.
Found by: the tester of batch scripts
