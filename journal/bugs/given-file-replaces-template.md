# Taking all of a templated job's files replaced the user's template

Found by a model that tried to break the fixes to fetching. It came in with the same fix as [given-file-reverts-newer-result](given-file-reverts-newer-result.md).

**Cause.** The other job's filled template was marked like any of its results.

**Fix.** The join reads that job's inputs too, and keeps the mark of a template that it left alone. Its output cannot tell: an untouched input may just
as well be a result from further up the chain.

**Test.** `tests/cli/test_needs.py`, `test_a_job_that_only_reads_what_it_is_given_...`.
