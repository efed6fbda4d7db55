# Adding a site whose daemons were queued stopped the service

A model testing the tools for operators found it. After `add-site --daemons batch` at a busy centre, every command waited for a store that had never run.

**Cause.** The coordinator was restarted with the new site as its witness, although that site's job was only queued.

**Fix.** The other sites get the new file only once the job runs. Not waiting for the new store would not have been enough, since a submission needs the stores of two sites. [Safe changes](../safe-changes.md) has the design, and the options that lost.

**Test.** `test_the_coordinator_runs_on_...` in `tests/install/test_apply.py`.
