# A series of one size that is saved whole is taken for a restart file

A lead from a model that read the fixes of restart sets. It repeats: a program saves `a--`, `ab-` and `abc`, and after a restart begins with `d--`. The output has no
copy with `abc`.

**Open.** Its calls are those of a restart file or a status file, of which no copy is wanted. Keeping every file that has no number in its name was built. It
mends this, and fails 11 tests, since each restart then leaves a copy of the model's state. Asking whether the restarted program has read the file would
still leave copies of status files and of the older of two rolling sets. Only the contents of two versions could tell.

**Test.** `tests/known_issues/test_nodes.py`.
