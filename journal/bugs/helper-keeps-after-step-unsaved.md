# A helper with a socket kept a plain `after` step from being saved

A lead from a model that read the fix of [long-step-never-finishes](long-step-never-finishes.md), and reproduced with real proxies. With `--checkpoint files`, an
order for a checkpoint during the step was never answered.

**Cause.** The step's image took in all processes, also what `before` had left running.

**Fix.** If only the helper was refused, the next attempt leaves it out, as a restart set does. A job that restarts from that cut says so in its `reason`.

**Failed try.** Capturing again at once hung, since a parked process gives its report only once.

**Test.** `tests/pilot/test_moves.py`, `test_a_helper_that_no_image_can_hold_does_not_keep_the_after_step_from_being_saved`.
