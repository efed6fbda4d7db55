# A status file gets a copy if nothing shows that it is one

The price of the fix of [constant-size-series-loses-records](constant-size-series-loses-records.md), found by the model that made it.

**Was open.** Two versions of a file that nobody reads may be a status, or the first two of a series. So may the older of two rolling sets, until its third
version. The copy is kept, since an extra file is the lesser harm. The same goes for a file that has grown twice, as a compressed series does, unless it is a text that is read and keeps its number of words.
That exception once held only up to 128 bytes (`test_a_long_state_in_text_whose_numbers_gain_digits_gets_no_copy`).

**Closed** by [deleting the restart markers](../markers-are-deleted.md). A job with `--checkpoint files` is now cut only between steps, and a lost step runs again from its start.
The tests of the markers went with them; `tests/pilot/test_scripts_at_random.py` and `test_between_steps.py` take their place.
