# After a change of leader, `status` shows a cut-off member as running, and without its last output

**Found by** the tester of the command line and the Python API. A job's site is cut off, the job reads `paused`, and then the leader crashes. It reads `running` for a lease, and `last_output` is null from then on.

**Cause.** coordinator/state/agents.py:41 takes each site as just heard, so incarnations.py:259 finds no silent site although the stored outage is open. standstills.py keeps a live job's line only in memory, and a cut-off agent cannot repeat it.

**Fix.** A site that has not greeted the new leader counts as silent for a job whose stored outage is open. The last line is stored when a standstill begins.

**Test.** `tests/coordinator/test_timesheets.py`, `test_a_new_leader_knows_that_a_job_is_cut_off_and_what_it_last_printed`.
