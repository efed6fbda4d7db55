# A chain runs its last legs again after a restore, and `fetch` silently adds their rows to the table a second time

Found by a model testing upgrades and restores. It came with the fix of `fetch-of-last-leg-drops-earlier-rows`. The release refuses even the
first fetch.

**How it showed.** The last leg was fetched, a backup from the first leg was restored, and the last leg was fetched again. The table read
`head leg1 leg2 leg3 leg2 leg3`.

**Cause.** The legs were made again under new ids, so the lost legs' rows passed for those of unrelated jobs.

**Fix.** A mark records by when its job had ended. If that job ends later, the files to which it and later jobs have added are in doubt for
it and its followers. Such a file gets no lines if it begins with the job's version. If it differs, the fetch is refused and names
`--append` and `--replace`, and a job of the stand-ins stays `COMPLETING` with that reason. The record of rivals forgets the lost followers
too.

**Other options.** Replacing the file without asking would have set aside the rows of sound jobs. It was not built.

**Cost.** A `fetch` to the submitted directory reads the statuses of the earlier jobs.

**Test.** `tests/client/test_marks.py`: `test_a_leg_that_is_made_again_after_a_restore_adds_its_row_only_once`.
