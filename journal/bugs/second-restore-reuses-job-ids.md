# A second restore of one backup gave an id out again

Found by a model testing the operator's tools. After each `accept-loss` the next job was 1000002.

**Cause.** The skip was a fixed amount on top of the restored records, and only the text of the evidence was kept.

**Fix.** Terms, ids and epochs skip together, so the highest term that an agent has seen tells how many skips the lost records made.
`accept-loss` makes one more than that. It also waits for the agents' hellos, as other requests do.

**Test.** `test_a_second_restore_of_one_backup_...` in `tests/coordinator/test_whose_records.py`.
