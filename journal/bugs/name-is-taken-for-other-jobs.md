# A job's name was read as other jobs' ids

Found by a model testing the clients. `remove 01-03` deleted jobs 1 to 3 and left the job called `01-03`. Names such as `2027-01-03T06:00` and
`20270106` could not be used at all.

**Cause.** Words were split into ranges by their look alone, before anyone asked what names exist.

**Fix.** `names.read_words` asks the coordinator whether such a word is also a name. With one reading it takes that, and with two it refuses.
`--needs` and `--input-from` use the same function. The coordinator takes a number that no job has been given for a name. A lone id stays an id, since
scripts pass on what `submit` printed; only `cancel` and `remove` refuse it when another job has it as a name.

**Tried and rejected.** Refusing such names at submission: it turns away `20270106.toml` and `3.toml`, which run today, and does nothing for stored
jobs. Refusing an ambiguous lone id in every command: `wait $(submit 3.toml)` would fail now and then. Expanding ranges in the coordinator: a new
client could not then wait for `1-300` during an upgrade. The cost of the fix is one more request for a word that looks like a range.

**Test.** `tests/cli/test_names.py`, `test_a_name_that_reads_as_ids_is_never_taken_for_them`.
