# `Job(key=20270107)` said that no coordinator answers

Found by a model testing the clients.

**Cause.** Only some fields were given their types. The coordinator hung up on a message that it could not decode.

**Fix.** Every field is converted to its declared type by msgspec, or the error names it.

**Test.** `tests/client/test_job_files.py`, `test_a_field_gets_its_type_or_is_named`.
