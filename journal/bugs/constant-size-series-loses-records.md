# A series of one size that was saved whole was taken for a restart file

A lead from a model that read the fixes of restart sets. A program saved `a--`, `ab-` and `abc`, and after a restart began with `d--`. The output had no
copy with `abc`.

**Cause.** Only the calls that wrote a file were looked at, and those of such a series are a restart file's.

**Fix.** The copy goes only on a sign that the file is a state: a restarted program has read it, or the program changes the same bytes of it again and
again (`pilot/files/state_signs.py`). [restart-sets.md](../restart-sets.md#signs-of-a-state) has the options.
[state-like-series-loses-records](state-like-series-loses-records.md) and [unread-state-gets-needless-copy](unread-state-gets-needless-copy.md) remain.

**Failed try.** Keeping every file that has no number in its name failed 11 tests, since each restart then left a copy of the model's state.

**Test.** `tests/files/test_restart_sets.py`, `test_a_series_of_one_size_that_a_restart_begins_anew_keeps_its_records`.
