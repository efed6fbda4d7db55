# A home from a backup exports a credential that has been revoked since

What is left of [export-puts-back-revoked-credential](export-puts-back-revoked-credential.md), which has the options that lost.

**Open.** Neither the home nor a new folder holds any sign of the revocation. The other daemons still refuse the credential, so nothing is opened.

**Test.** `tests/known_issues/test_deployments.py`.
