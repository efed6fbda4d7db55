# A size of 2e9 looks like an outage

**Fixed.** A model testing the clients found it. `client.rerun(ids, memory_per_rank_bytes=2e9)` hung for 30 s, and then said that no coordinator answers.

The float went into a field for integers, and the coordinator hangs up on a message that it cannot decode. `rerun` and `set_priority` now convert their numbers, NumPy's too, or name the argument. [An earlier fix](python-slip-looks-like-outage.md) had done so only for ids and for `Job`.

Test: `tests/cli/test_names.py`, `test_a_rerun_takes_any_kind_of_number_or_names_the_argument`.
