# `export` advised removing a site's home

Found by a model following up leads on the coordinator, the stores and the operator's procedures. For a home with the old authority's
credentials it said "remove it", of a folder that holds the stores and the records.

**Cause.** The message named the folder that was given, not the one that was in the way.

**Fix.** It names `credentials/`, and says that the rest may hold data.

**Test.** `test_the_advice_about_an_old_authority_...` in `tests/net/test_holders.py`.
