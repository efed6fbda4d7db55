# A step that moved half way went on without its files below `TOWLINE_WRITABLE`

Found by a model that tried to break the fix of [long-step-never-finishes](long-step-never-finishes.md).

**Cause.** Those files stay where they were made. A step that began again used to make them anew, and one that is restored does not.

**Fix.** The steps of such a job are not saved as images. One that outlasts its pilots fails the job, with the cause.

**Test.** `tests/pilot/test_moves.py`, `test_a_step_that_no_image_can_hold_leaves_the_order_to_a_restart_set`.
