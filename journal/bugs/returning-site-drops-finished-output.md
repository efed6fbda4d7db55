# A site's return from a reboot threw away the finished output that it held

Found by a model that checked a record of requests against the promises. The site was away for over `patience_s` during the output's copy. The job was placed there
in the second in which its agent greeted, and the store was seen 4 s later. The story gave no cause.

**Cause.** The wait for the output had run out, and only the store's next probe began it again. A cut that had been given up was not waited for again at all.

**Fix.** For `patience_s` after a site's outage, a stopped job waits for the output or the cut that it has there. The story says when an output is given up.

**Option.** Probing the store at the greeting would not cover one that starts later than the agent.

**Cost.** If the store stays down, the job restarts up to `patience_s` later.

**Test.** `test_work_at_a_returning_site_...` in `tests/coordinator/test_silent_sites.py`.
