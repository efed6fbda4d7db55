# A job of an earlier release dropped a write with no word

A write below `.cache`, or through a hard link to a file outside, now fails a job. One that an earlier release started must not meet a new refusal, so it goes on.
That release named the path in the job's `reason`. When remarks were deleted, such a job lost the note, and also the notes that its checkpoint already held.

**Fixed.** Each node reports such writes at once, and at a restore those of the checkpoint. The coordinator puts each text into the job's history once, as a `warning`.
Carrying the notes to the job's end again would have needed new records in each checkpoint, and a completed job has no `reason`.

**Test.** `tests/upgrade/test_dropped_writes.py`.
