# A job cannot write in a folder that was made to hold a dataset

Open. The job fails and names the folder, but wrongly calls it "part of a dataset".

A site's path for a dataset is `data/era` in the input directory, and the submitter has no `data`. The job runs `mkdir -p data; cat data/era/rain > data/copy`.

`pilot/files/cuts/dataset_records.py` makes the missing folders on the way with a dataset's ids, and such an id forbids changes.
A fix would give those inside the input directory ordinary ids, and must decide whether they come back with the output.

**Test.** `tests/known_issues/test_datasets.py`.
