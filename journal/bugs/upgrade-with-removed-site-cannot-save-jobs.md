# An upgrade that also removed a site could not save the jobs

A model testing the tools for operators found it. `apply` stopped the leaving site, and then neither holds nor submissions worked.

**Cause.** The running coordinator still needed that site as its witness.

**Fix.** The two together are refused before anything stops, since an earlier release cannot be asked what only that site holds. [Safe changes](../safe-changes.md) has the design, and the options that lost.

**Test.** `test_a_site_leaves_in_an_edit_of_its_own` in `tests/install/test_changes.py`.
