# `export` from a restored home put a revoked credential back, and the deployment stopped

Found by a model testing the operator's tools.

**Cause.** `init`, `export` and `add-user` took any credential in the home for a good one.

**Fix.** They issue a new one for any that is revoked. `export` first learns the list in the folder that it writes to. A home that has heard of no list cannot know, so `up` then names the daemon and the remedy.

| Option | Why it lost |
|---|---|
| `export` asks the daemons for their lists | It must work before any runs, and from a host that reaches none. It [now asks, but needs no answer](restored-home-exports-revoked-credential.md). |
| `up` refuses to start | A reboot between `revoke` and `export` would keep the host's other daemons down. |

**Test.** `test_a_home_from_a_backup_does_not_put_a_revoked_credential_back_unnoticed` in `tests/cli/test_backup.py`.
