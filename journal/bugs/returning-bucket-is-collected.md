# After a start with a wrong `s3_url`, undoing the edit host by host deleted completed jobs' output

Found by a model that tried other shapes of fixed bugs. The first of a site's two servers to get its bucket back deleted 9 to 16 of its 67 objects.

**Cause.** For a manifest that no site has, a server keeps the chunks up to the row that was its last when it first heard of that. Its index had dropped all rows meanwhile, and the
returning objects got new ones, above that number. Their manifests were still missing, on the other server.

**Fix.** Whenever a server takes in a file or a pack that it has found on its disk, it takes those numbers afresh.

**Cost.** While a root is missing, each such find also keeps the garbage of that moment, until the job is removed.

**Test.** `test_files_that_come_back_while_a_root_is_missed_are_kept_for_it` in `tests/store/test_collection.py`.
