# A busy monitor made a finished model run again and again

Found by a model that tried to break the fix of [redirected-background-step-is-killed](redirected-background-step-is-killed.md), whose file has the design.

**Cause.** That fix waited for up to an hour, from zero in each incarnation. With no image, and shorter pilots, the wait never ended.

**Fix.** There is no wait with `--checkpoint files`, or after two restarts from one point. A refused cut ends it, and it lasts 15 minutes at most.

**Test.** `tests/image/test_scripts.py`, `test_a_monitor_is_only_named_...`.
