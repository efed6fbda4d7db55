# With `--checkpoint files`, a helper that no image can hold is gone after a restart

What is left of [move-drops-helper-of-earlier-step](move-drops-helper-of-earlier-step.md), found by the model that fixed it.

**Was open.** The capture tries to save what `before` has left running. If that has a socket or a device, is static, or finds no spare memory, the set counts without
it, and a job that restarts from it says so in its `reason` (`test_a_job_says_so_if_it_restarts_without_a_helper_that_could_not_be_saved`). The same goes for a node that refuses its image. Passing the set over would fail jobs with a monitor that they can do without, which may be why they chose this mode. Running
`before` again could overwrite the restart files.

**Closed** by [deleting the restart markers](../markers-are-deleted.md). A job with `--checkpoint files` is now cut only between steps, and a lost step runs again from its start.
The tests of the markers went with them; `tests/pilot/test_scripts_at_random.py` and `test_between_steps.py` take their place.
