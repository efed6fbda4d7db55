# A home from a backup exports a credential that has been revoked since, if it reaches no daemon

What is left of [export-puts-back-revoked-credential](export-puts-back-revoked-credential.md), which has the options that lost.

**Fixed while any daemon is in reach.** `export` and `add-user` first ask the daemons for their lists, as `revoke` does, and go on if none answers. That takes up to 8 s for each admin's credential if a host is silent.
The test is `test_a_home_from_a_backup_asks_the_daemons_what_is_revoked_before_it_exports` in `tests/cli/test_backup.py`.

**Not chosen.** A new serial number at each export. A home could then not revoke what another copy of it had issued.

**Open** if none is. Neither the home nor a new folder holds any sign of the revocation. The other daemons still refuse the credential, so nothing is opened.

**Test.** `tests/known_issues/test_deployments.py`.
