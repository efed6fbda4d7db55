# An `export` from a restored home let a revoked person in again

Found by a model that tried other shapes of fixed bugs. The home's list was older than the site's, and a plain edit was rolled out.

**Cause.** The export replaced `credentials/revoked.crl`, the daemons' only lasting copy.

**Fix.** Whoever reads or learns a list also keeps it as `credentials/revoked.kept`, which no export has. A process starts from both.

**Option.** `export` could refuse to overwrite a newer list, but its folder is usually copied over the site's home by other means.

**Test.** `test_an_export_with_an_older_list_undoes_no_revocation` in `tests/net/test_revocation.py`.
