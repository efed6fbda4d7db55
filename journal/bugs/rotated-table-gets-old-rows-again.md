# A table that one job had moved away came back with its old rows

Found by a model testing chains and connectors. Row 1 was in both `table` and `table.1990`.

**Cause.** An appended file that was missing was always written whole.

**Fix.** Under the stand-ins, and for the later jobs of a `run`, only the job's own lines make the new file. A lone job's fetch still restores a lost table whole.

**Test.** `test_lines_for_a_table_that_another_job_has_moved_begin_a_new_one` in `tests/end_to_end/test_fetching_chains.py`.
