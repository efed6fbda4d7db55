# `remove --older-than 1M` removed all that had ended a minute ago

Found by a model testing the clients.

**Cause.** `parse_duration` lowers its text, and systemd's `M` is a month.

**Fix.** `--older-than` refuses a capital `M`. Other options keep it: nobody means months by `--time 30M`, and nothing is deleted there.

**Test.** `tests/cli/test_names.py`, `test_words_with_two_readings_are_refused`.
