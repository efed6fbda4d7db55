# With an SQLite before 3.32, a job of 1,000 chunks stopped all collection

Found by a model testing the connectors. At each collection the servers took their index for damaged, checked it and started again.

**Cause.** Two statements had up to 4,096 variables, where such an SQLite takes 999. The error is SQLITE_ERROR, which a garbled schema gives too.

**Fix.** `Index.query_each` asks in groups of 900. SQLITE_ERROR stays a sign of damage.

**Test.** `test_no_statement_has_more_variables_than_an_old_sqlite_takes` in `tests/store/test_disk_errors.py`.
