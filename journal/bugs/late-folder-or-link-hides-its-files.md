# A folder that was moved or linked into place hid its files

**Fixed.** A model testing the clients found it. After `mv download obs` or `ln -s`, a job that looked for `obs/today.nc` in vain completed with no note.

**Cause.** A path was dated by its file's own change time, which a move of its folder leaves alone.

**Fix.** If the file is older than the submission, the folders and links on its way that the inputs lack date it. Each has come by the earlier of its own change time and its parent's. Asking for both keeps a folder that was left out of the inputs, and has merely changed since, from counting as late.

**Test.** `test_a_late_file_is_named_however_it_came_and_whatever_the_job_then_wrote` in `tests/cli/test_late_inputs.py`.

**Limit.** If both the folder and its parent change again after the job's look, nothing shows that it had come in time.
