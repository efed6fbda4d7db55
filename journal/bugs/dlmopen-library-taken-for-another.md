# dlmopen-library-taken-for-another

Found by a model that ran the known bugs. After a move, `dlmopen` of a second library returned the first.

**Cause.** Stale inode numbers were cleared only in the first namespace.

**Fix.** All namespaces are walked. glibc before 2.35 does not list them, so `dlmopen` also clears its own; that branch was not run on such a glibc.

**Test.** `tests/end_to_end/test_libraries.py`.
