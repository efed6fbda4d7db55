# Changed tests of listings

[Failure now needs certainty](../what-a-listing-was-for.md), so these rows of `test_which_new_names_a_listing_was_after` in `tests/client/test_listings.py` changed. A second reader found this account accurate, and that the old rows were not wrong: this is the undoing of a part of a fix, which had failed sound jobs. No original row now covers names that a job has not used.

| Row | Change |
|---|---|
| `ls $1 \| wc -l`, `ls \| grep -c dat`, `find -name "m$1_*.nc"`, and the `glob` with `{n}` | Weaker: no name counts. That is the open bug [unexplained-listing-misses-your-file](../bugs/unexplained-listing-misses-your-file.md). |
| `gzip out.$ID*` and `ls obs \| sort` | Weaker likewise: the script now sets `ID`, and keeps the list. |
| `cd obs; cat *` | Stricter: every name counts, as for `cat obs/*`. |
| `print(x[12], [path])` | It stands in a here-document, since it is no shell code. |
| All | The job has used the folder's names. Before, it had used none. |
