# You rewrite an input that a job of the stand-ins holds open and then change its mode, and the job rereads the old content and completes

Found by a model that tried what the journal called left over.

**How it showed.** A job held `obs` open. The user ran `echo new >obs; touch note; chmod 600 obs`. The job rewound, read the old content, and read `COMPLETED`. [The fix for replaced files](rewind-of-replaced-file-fails-sound-job.md) made it.

**Cause.** `_was_written_in_place` in `client/late_inputs.py` told a write from a move by the file's last change being a write. A `chmod` after the write leaves the same times as a move.

**Fix.** A file also counts as written in place if it was born before the submission, has been written since the opening, and no submitted file has gone from its place, so that it cannot be another input that was moved there.

**Rejected, by reading.** Asking that the file changed later than its folder, as no move leaves it. That misses `chmod +x obs; touch note`, and a `chmod` within the same tick of the clock.

**Cost.** A sound job fails if the user edits an old file outside the directory while the job holds the input open, and then moves it over that input. This is still an inference from times. By reading, the write is missed if another input has gone too, if its time was set back as by `cp -p`, or if the file system keeps no times of birth, each only if the folder has changed as well.

**Test.** `tests/client/test_open_inputs.py`.
