# With `--checkpoint files`, rows that Python ranks appended to one file were mixed

Found by a model that tried to break a fix of [restart-loses-buffered-records](restart-loses-buffered-records.md). It needed no fault.

**Cause.** That fix set `PYTHONUNBUFFERED`, so `print(a, b, flush=True)` made one write for each piece.

**Fix.** That part was undone.

**Test.** `tests/files/test_restart_sets.py`, `test_no_other_buffer_is_switched_off_since_rows_would_be_written_in_pieces`.
