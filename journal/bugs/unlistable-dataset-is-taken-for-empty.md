# A dataset that could not be listed was taken for empty

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** One site's mount failed each call at the submission. The job was given the other site's 3 years of 10, and completed.

**Cause.** A survey turned any error of a listing into one unsound name, which the client replaced with the other site's folder.

**Fix.** A folder that cannot be listed, at any depth, puts its site out of reach. So does a top that is missing or empty, since that is how a file
system looks when it is not mounted. The refusal says to take a purged site out of the dataset's entry.

**Tries and guesses.** The report's guess was that "no such file" shows that a site holds nothing. An unmounted file system gives just that error, and
the same wrong answer.

**Test.** `test_a_site_whose_folder_seems_unmounted_is_out_of_reach_and_not_empty` and
`test_a_folder_below_the_top_that_cannot_be_listed_puts_the_site_out_of_reach` in `tests/store/test_datasets.py`.
