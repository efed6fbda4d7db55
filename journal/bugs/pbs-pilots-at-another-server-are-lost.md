# With `queue = "workq@other"`, PBS pilots were neither listed nor cancelled

Found by a model reading the providers. It was shown with the tests' queue, which follows the manual of PBS; no real second server was tried.

**Cause.** `qsub` follows the queue to its server, but `qselect` asked the default one. Requests never showed, and stayed in the queue when released.

**Fix.** `qselect`, `qstat` and `qdel` are sent to the server that `queue`, or a `-q` among the options, names.

**Test.** `tests/site/test_odd_answers.py`, `test_pbs_pilots_at_another_server_are_listed_and_cancelled`.
