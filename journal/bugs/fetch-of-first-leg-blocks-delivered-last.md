# A fetch of a chain's first leg moves the last leg's delivered file aside, and the last leg can then not be fetched

**Fixed:** [the submitted directory only moves forwards](../directory-moves-forwards.md). `tests/end_to_end/test_forwards.py` covers that rule.

Kind: sound fetch fails
Rank: 2
Area: Delivery
Promise: D8, "Only the job, its `rerun`, or the first later job that changes it as an input replaces a delivered file"; D5.
Trigger: Two legs append to a series that is delivered to the submitted directory. Once the stores have dropped it, the user fetches the legs there in order, for their other files.
Expected: The directory has both legs' files, and the whole series.
Got: The first fetch renames the only copy of the whole series to `series.nc.yours`, and writes the first leg's. The second exits 1 with "has been changed, moved or closed to Towline since it was delivered ... Put it back as it was", though the user has touched nothing. The series and the other files stay the first leg's.
Cause: A plain `fetch` leaves `Chain.legs_follow` false, so `_plan` in `client/fetching/destination.py` takes a later leg's delivered version for the user's file, and sets it aside.
Repeats: every time
Control: If only the last leg is fetched, all is right.
Avoid: Fetch only the last leg there, or give `--exclude` with the delivery's pattern.
Made by: no fix. 1d6c495b and c08c157d do the same.
Found by: a model testing the newest fixes

No fix was tried.
