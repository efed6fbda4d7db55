# A job's `find -name` matches nothing, and it fails if its user has removed an unrelated file

Found by a model testing the newest fixes. It came with [the verdict on listings](listing-misses-your-change.md), and was in no release.

**How it showed.** A first leg runs `find . -name 'restart_*.nc'`, and there is none. The user removes `old.dat` while it waits. `find . -name 'core.*' -exec rm {} +` does the same. It read `FAILED`: "it found old.dat as it was at its submission".

**Cause.** In `listing_of` (`client/listings.py`), `is_explained` needs a name that matches. Without one, the listing counts for all alike names, and each name is like itself.

**Fix.** A listing that no pattern explains no longer counts for alike names. The scripts must show that all of the folder's names are taken. `programs/script_patterns.py` replaces the old reading, as [the decision](../what-a-listing-was-for.md) tells.

**Cost.** [Listings that the scripts do not explain](unexplained-listing-misses-your-file.md) pass in silence.

**Test.** `tests/client/test_listings.py`.
