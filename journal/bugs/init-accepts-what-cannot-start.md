# `init` accepted files whose daemons cannot start

Suspected by a model that tested the last release, and shown by the model that fixed it.

**How it showed.** Two coordinators, two servers of one host on one `path`, and agents at a site with no provider all passed the check. `up` then failed, after the site had been stopped for the edit.

**Cause.** Each daemon checked these only for itself.

**Fix.** `init` refuses them. The check is not part of reading the file, since `down` and the clients must still work with it.

**Test.** `tests/cli/test_homes.py`.
