# A poller of a mapped file starves a farther reader

**Fixed.** A model testing files found it. One node polled a mapped table that nobody changed, and a `read` at another site returned only when the polling stopped.

Each poll made its block look written, which voided the far node's fetch. The cause and the fix are those of [the changed time](reading-a-mapped-file-changes-its-time.md), and the case passes.
A table that really changes at each poll can still starve a reader, which is `read-of-growing-log-never-returns`.

Test: `tests/files/test_writable_mappings.py`, `test_reading_a_mapped_file_elsewhere_changes_nothing`, which asserts that reads log no write.
