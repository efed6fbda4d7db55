# `down --stay` did not hold on other login nodes

A model testing the tools for operators found it. Cron's `up` on another login node started a site's batch job in the middle of a backup.

**Cause.** Each host looked only for its own marker.

**Fix.** Daemons that belong to no host, in batch jobs or on Unix sockets, are kept down by any host's marker, and `up --resume` removes them all. A marker with a new name would have missed those that exist.

**Test.** `test_down_stay_on_one_login_node_...` in `tests/site/test_chain.py`.
