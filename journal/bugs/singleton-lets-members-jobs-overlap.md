# Members with templates each submit a job with `singleton`, and those run at the same time and lose updates

Found by a model that tried to break the fixes, and made by aadeb468. An array with `--template` runs `sbatch -d singleton tally.sh` in each member. That script updates one file below `TOWLINE_WRITABLE`, or in a folder of `--writes`.

**How it showed.** They run at once and complete, and the count is 1.

**Cause,** as the code then stood. `_namesakes` in `coordinator/state/queue_calls.py` drops other members' jobs altogether, and with their files also the order.

**Fix.** The job waits for other members' namesakes to end (`QueueJob.only_after`), and still gets none of their files. That includes their changes in a folder of `--writes`, for which nothing was tried.

**Test.** `test_singleton_lets_the_jobs_of_members_with_templates_take_turns` in `tests/end_to_end/test_chains_run_again.py`.

**Cost.** Such jobs run in turn, as they did at the release.
