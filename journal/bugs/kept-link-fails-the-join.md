# A link that was kept failed joins that had worked

Found by a model that tried to break the fixes. The fix of [continued-run-loses-its-links](continued-run-loses-its-links.md) had brought it in.

**Cause.** The link met a folder of its name, or another member's link.

**Fix.** There it is followed, as before.

**Test.** `tests/cli/test_needs.py`, `test_a_link_that_has_no_room_is_followed`.
