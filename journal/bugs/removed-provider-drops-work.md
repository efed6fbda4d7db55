# Taking a site's provider out restarted its jobs without a checkpoint

Suspected by a model that tested the last release, and shown by the model that fixed it.

**How it showed.** After the edit, by the steps in the manual, the job began again at another site from the start.

**Cause.** `down` leaves a queue's pilots running, for the next agent. After this edit there is none.

**Fix.** `down` compares the file that the daemons started with and the new one. If the site has lost its provider, it has the jobs on the agent's pilots checkpointed first. The pilots end after `orphan_s`.

**Test.** `tests/cli/test_stopping.py`.
