# saved-user-id-is-stale-after-move

Found by a model running the known bugs. A user id that a script had noted owned none of its files after a move to another account.

**Cause.** Nothing translated user and group ids.

**Fix.** A rank keeps the ids that it started with. They change places with the new account's in the calls for ids, `stat`, `chown`, the entries of users and groups, and `/proc/PID/status` (`native/image/owner.c`).

The tracer does the same for static programs, and leads them to copies of `/etc/passwd` and `/etc/group` with the ids changed, or `whoami` would find no entry
(`pilot/files/tracing/traced_owner.py`, tested in `tests/files/test_unobserved.py`). [Untraced ones](untraced-tool-sees-the-node.md) and a signal's sender still show the node's ids, and the account's name is the site's. A job of an earlier release keeps its C, and so the fault.

**Test.** `tests/image/test_families.py`.
