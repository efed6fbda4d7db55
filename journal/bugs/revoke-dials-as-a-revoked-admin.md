# From a restored home, `revoke` reached no daemon

Found by a model reading the operator's tools. It exited 1 and shut nobody out, if the home's first admin by name had been revoked since the backup.

**Cause.** It always dialled as that admin, to whom a daemon gives neither its list nor a hearing.

**Fix.** It tries the home's admins in turn until a daemon answers, and then uses one that the lists do not name. So does the process that goes on trying.

**Test.** `test_a_home_from_a_backup_passes_over_an_admin_who_was_revoked_since` in `tests/net/test_holders.py`.
