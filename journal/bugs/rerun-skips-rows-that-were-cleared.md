# A rerun's first rows were not written once the user had cleared the failed try's

Found by a model that tried to break the fix of [rerun-appends-after-its-first-try](rerun-appends-after-its-first-try.md).

**Cause.** The rerun took over the first try's entry in the ledger, which said that those rows were there.

**Fix.** A rerun has its own entry, and replaces only a file that is unchanged.

**Test.** `tests/client/test_appending.py`, `test_a_reruns_lines_take_the_place_...`.
