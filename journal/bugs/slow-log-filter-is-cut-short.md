# A script passes its output through a loop that dates each line, and the job completes with most of its log missing.

Found by the tester of batch scripts. With one `date` for each line, 877 of 5,000 lines were kept.

**Cause.** A filter whose input had ended got a fixed 10 s.

**Fix.** `pilot/image/filters.py` waits while a filter makes progress, up to `--linger`, and gives up after 10 s without any. A backlog that shrinks
is progress, even if a daemon still holds the pipe. So is any work of a filter whose input ended with the script, since `awk` and `sort` read all of
it first. Counting the work of every process with an ended pipe was not taken: a monitor that was started as `python - <<END &` has one too, and would
hold the job for 15 minutes. So the node notes which pipes end while the script runs.

**Cost.** A job can end later, by `--linger` at most. What still runs then is killed, and `history` names it. The node looks at the script's processes
four times a second, or less often if that would take over 0.5% of a core. If the script has failed, a checkpoint that begins during the wait ends it.

**Test.** `tests/pilot/test_step_ends.py`.

**For users.** A log that a batch script passed through a slow filter, as with `exec > >(...)`, may lack its end.
