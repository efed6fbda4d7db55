# A job that only read a given file put it over a newer result

Found by a model that tried to break the fixes to fetching. The fix of [fetch-keeps-stale-input-of-chain](fetch-keeps-stale-input-of-chain.md) had brought it in.

**Cause.** A file from another job was written over whatever lay there, and an earlier fetch's file was not even set aside.

**Fix.** If the job left it alone, a newer file stays, and a note says so. Setting the newer one aside would lose nothing, but the next leg would start from
the old state.

**Test.** `tests/cli/test_needs.py`, `test_a_job_that_only_reads_what_it_is_given_...`.
