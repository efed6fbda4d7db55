# The flush at a marker kept all of Python's objects alive

Found by a model that tried to break a fix of [restart-loses-buffered-records](restart-loses-buffered-records.md). With no fault, a file that went out of scope stayed unflushed, and `tuple(generator)` raised an error if the generator closed a file.

**Cause.** The list of all objects held the iterators that went through it, and that cycle lasted until the next collection.

**Fix.** That flush was undone, before any release had it.

**Test.** `tests/files/test_restart_sets.py`, `test_no_other_buffer_is_switched_off_since_rows_would_be_written_in_pieces`, shows that there is no such flush.
