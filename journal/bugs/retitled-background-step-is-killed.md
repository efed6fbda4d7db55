# A background step that set its own title was killed in silence

Found by a model that tried to break the fix of [redirected-background-step-is-killed](redirected-background-step-is-killed.md), whose file has the design.

**Cause.** A rank's processes were known by their environment, which Perl overwrites when it sets `$0`.

**Fix.** Such an orphan is now waited for too. The finder's case passes.

**Test.** `tests/image/test_scripts.py`, `test_a_monitor_is_only_named_...`, whose monitor sets its title.
