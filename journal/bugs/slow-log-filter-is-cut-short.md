# A script passes its output through a loop that dates each line, and the job completes with most of its log missing.

**Open.** `tests/known_issues/cases/slow-log-filter-is-cut-short/` shows it.

Kind: loss
Rank: 3
Area: Launchers
Promise: docs/batch-scripts.md: "`>log` and `| tee` work". src/towline/pilot/image/leftovers.py: "A process whose input has ended, such as a script's `tee`, is writing its last lines." The page does say that what a script leaves running is killed, and Slurm would kill it too.
Trigger: `exec > >(while read line; do ...; done > dated.log)`, where the loop needs over 10 s for what is left in the pipe at the script's end.
Expected: The whole log, whose last line says how the model ended.
Got: The filter gets 10 s and is killed while it still makes progress. With one `date` for each line, 877 of 5,000 lines were kept.
Cause: src/towline/pilot/image/leftovers.py:58-63 waits for a fixed `_CATCH_UP_S`. Seen.
Repeats: 2 of 2
Control: With a filter that needs under 10 s, the log is whole.
Known: It was on the list of bugs without a script.
Fix: Wait for a filter whose input has ended for as long as it goes on reading, up to `--linger`.
Found by: the tester of batch scripts
