# You write a file that a running job has removed, and a job that follows that one silently lacks it

Found by a model that tried what the journal called left over.

**How it showed.** A job ran `rm obs` and went on, and the user wrote `obs` anew. A job that was submitted with `afterok` before the first was polled found no `obs`, and completed.

**Cause.** A removal was dated by its job's end, so it passed for newer than the user's write.

**Fix.** A batch script's job records when an input left each path, and when anything last left that path again (`Sights.removed`). The removal has that time, or that of a later move of a folder above it. The record of rivals takes the same time, so a job that reads a file which a running job has removed now fails, as it does once that job has ended.

**Other option.** The folder's change time bounds the removal with no new field. It was not built, since any later file of the job's in that folder moves it past the user's write.

**Cost.** A path and a time in each cut for each removed input. Beyond 20,000 of those, in a job without a queue's directives, and in outputs of earlier releases, the job's end still counts.

**Test.** `tests/store/test_removal_times.py`.

**For users.** Under `1d6c495b`, check followers that should have read a file which you wrote anew while the job that removed it was still running.
