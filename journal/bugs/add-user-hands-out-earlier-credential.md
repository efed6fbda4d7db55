# A folder that was used before handed on another holder's key

Found by a model testing the operator's tools. After `add-user ann out --admin` and `add-user bob out`, Bob had an admin's key, and his
client chose it.

**Cause.** An export checked only the authority, and added its files to what was there.

**Fix.** It refuses a folder with any other key, the authority's included, and deletes none. Keys of the same site's earlier daemons are
allowed, or a site could not be exported again after it had shrunk.

**Test.** `test_no_home_is_written_beside_the_keys_of_others` in `tests/net/test_holders.py`, for each pair of kinds of holder.
