# A dataset's file system is unmounted for a moment, and a running job fails instead of waiting

**Fixed.**

Kind: broken promise
Rank: 2
Area: Datasets
Promise: `docs/datasets.md`, "While a site does not answer or lacks the whole directory, the job waits" (DS6)
Trigger: In a deployment of one site, the dataset's directory is an empty mount point for 8 s, and the job reads a file then. With two sites it shows if both are so.
Expected: The job waits, and completes once the file system is back. A submission takes the same empty directory for a site out of reach.
Got: It fails at once with "no site still has that file of the dataset".
Cause: `Pieces._read_checked` in `store/server/datasets/pieces.py` gives the lasting code `moved` for a missing file whenever the top directory opens. Only the survey at submission knows that an empty top means "not mounted".
Repeats: 3 of 3
Control: Passes if the directory itself is missing for that time.
Made by: no fix. The fix of `unlistable-dataset-is-taken-for-empty` covers an empty directory only at submission.
Found by: a model testing the core under load

**Fix.** After a read has failed, the server looks at the top directory that it had opened. If that is empty or cannot be listed, the site is out of reach, as it is for a submission.

**Cost.** A job whose dataset was purged whole at every site waits, and its reason says to take the site out of the table.

**Test.** `test_a_read_takes_an_empty_mount_point_for_a_site_out_of_reach` in `tests/store/test_datasets.py`.
