# A job reads `forcing/${CASE}_*.nc`, and fails for another case's file if the names have an underscore

Found by a model testing the newest fixes. It came with [the verdict on listings](listing-misses-your-change.md), and was in no release.

**How it showed.** A job with `CASE=exp_ctl` reads `forcing/${CASE}_*.nc`, after an unordered job has written `forcing/exp_warm_1991.nc`. It read `FAILED`: "it listed forcing and did not find forcing/exp_warm_1991.nc".

**Cause.** `_expressions` in `client/listings.py` first tries a value of letters and digits alone. It takes `CASE` for `exp`, and so the pattern for `exp_*.nc`.

**Fix.** A variable's value is no longer inferred from the names that the job used. A pattern counts only if the scripts set its variables once. `programs/script_patterns.py` replaces the old reading, as [the decision](../what-a-listing-was-for.md) tells.

**Cost.** [Listings that the scripts do not explain](unexplained-listing-misses-your-file.md) pass in silence.

**Test.** `tests/client/test_listings.py`.
