# A job could not write in a folder that was made to hold a dataset

**Fixed.** The job failed and named the folder, but wrongly called it "part of a dataset".

A site's path for a dataset is `data/era` in the input directory, and the submitter has no `data`. The job runs `mkdir -p data; cat data/era/rain > data/copy`.

**Cause.** `pilot/files/cuts/dataset_records.py` made the missing folders on the way with a dataset's ids, and such an id forbids changes.

**Fix.** They get ids of their own. At its first change such a folder becomes the job's, with those above it, and comes back with the output. Ordinary ids would have put an empty folder into every output.

**Test.** `test_a_folder_that_was_made_to_hold_it_comes_back_only_if_the_job_changes_it` in `tests/end_to_end/test_datasets.py`.
