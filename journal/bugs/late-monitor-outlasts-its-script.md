# A script that succeeds within a quarter of a second of starting an endless monitor from a here-document is kept running for `--linger`

**Open.** `tests/known_issues/cases/late-monitor-outlasts-its-script/` shows it.

Kind: hang
Rank: 3
Area: Scripts
Promise: `docs/batch-scripts.md`, "Whatever it leaves running at its end is killed" (BS2, B18)
Trigger: A batch script starts `bash <<END &` with an endless loop, and exits with 0 at once.
Expected: The monitor is killed, and the job completes.
Got: The job holds its slots, and the monitor writes on, for up to `--linger`.
Cause: `Filters.watch` in `pilot/image/filters.py` looks four times a second at which pipes have ended before the script. A pipe that it has not seen passes for one that ended with the script, and its reader for a filter at its last lines.
Control: Passes if the script runs for 2 s more.
Avoid: Kill the monitor at the script's end.
Made by: 900076d3, which lets filters finish
Found by: a model checking a record of load under faults

It is what is left of [monitor-outlasts-script-that-ends-after-a-move](monitor-outlasts-script-that-ends-after-a-move.md). The kernel does not record when a pipe's last writer closed it. Taking each unseen pipe for an early one would cut off the `tee` of every short script, which loses output, and so was not built.
