# `client.remove("12")` removed jobs 1 and 2

Found by a model testing the clients. `wait`, `exclude=` and `Job(needs=)` split their strings in the same way.

**Cause.** A `str` is a `Sequence[str]`, so no type checker objects, and it works for jobs 1 to 9.

**Fix.** `names.listed` takes a lone string as a list of one, wherever the client takes ids or patterns. `Job` does the same for its five lists.

**Tried and rejected.** Refusing a lone string: it has only one sensible reading, and scripts that use it for small ids work today.

**Test.** `tests/cli/test_names.py`, `test_a_lone_id_or_pattern_is_a_list_of_one`.
