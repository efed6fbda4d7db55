# A rank left `timeout 4 tail -f log | summarise &`, and the job completed without the summary

Found by a model testing recent fixes. The filter opened its file after the end of its input, and got "Operation canceled". Under `mpiexec` it writes the summary. No release had this.

**Cause.** [The fix for watchdogs](watchdog-with-own-output-fires-at-the-end.md) disarmed the readers behind every idle `tail` that a rank left, since their input would never have ended. Below `timeout` it would, and `mpiexec` waits for that.

**Fix.** `Filters.end_idle_tools` in `pilot/image/filters.py` disarms nothing behind a `tail` whose parent is `timeout`. A batch script's filters are still disarmed, since a queue kills them before the limit comes.

**Cost.** A watchdog behind such a `tail` takes its action, as it would under `mpiexec`.

**Test.** `test_but_a_filter_may_act_on_the_end_that_timeout_would_bring` in `tests/image/test_background.py`.
