# Through mappings, another node's flag showed before its data

Found by a model that ran the known bugs, in 40 of 40 rounds.

**Cause.** All content that a batch owed to mapped files was fetched at once, and the small piece came first.

**Fix.** A small write, or one to another mapped file, waits until the earlier ones are in place. The writer's node is told that the
file is mapped. It then sends writes of up to 1 KiB with the log, since a fetch could get a later value, and joins none out of turn.

Larger writes to one file are still fetched together: a round trip for each would stall strided output for minutes.

**Test.** `tests/files/test_sharing.py`, `test_a_flag_in_a_mapping_shows_only_after_the_data_that_was_written_before_it`.
