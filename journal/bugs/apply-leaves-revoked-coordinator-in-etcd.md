# `apply` left a revoked coordinator connected to etcd

A model testing the tools for operators found it. After `revoke` and `apply`, another replica's etcd still answered on the revoked credential's connection.

**Cause.** Whether a site restarts depended only on its own keys.

**Fix.** For a replica's site it depends on all coordinators' credentials. The whole list of revocations would have restarted them for each revoked user. [Safe changes](../safe-changes.md) has the design, and the options that lost.

**Test.** `test_all_replicas_restart_once_one_is_revoked` in `tests/install/test_changes.py`.
