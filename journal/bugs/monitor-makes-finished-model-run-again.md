# A busy monitor made a finished model run again and again

Found by a model that tried to break the fix of [redirected-background-step-is-killed](redirected-background-step-is-killed.md), whose file has the design.

**Cause.** That fix waited for up to an hour, from zero in each incarnation. With no image, and shorter pilots, the wait never ended.

**First fix.** There is no wait with `--checkpoint files`, or after two restarts from one point. A refused cut ends it, and it lasts 15 minutes at most.

**Now** each cut holds [the time waited so far](../background-processes.md), and the job fails when that is up. With `--checkpoint files` and pilots shorter than the wait, it fails after about four pilots.

**Test.** `tests/image/test_background.py`, `test_moves_do_not_begin_the_wait_anew`.
