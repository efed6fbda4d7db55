# `exclude="*.tmp"` fetched nothing

Found by a model testing the Python API. The call returned as if it had written the output.

**Cause and fix.** The string was taken as a list of its characters, and `*` excludes all. See
[remove-of-one-id-removes-others](remove-of-one-id-removes-others.md).

**Test.** `tests/cli/test_names.py`, `test_a_lone_id_or_pattern_is_a_list_of_one`.
