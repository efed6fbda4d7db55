# With `--checkpoint files`, a step that no image can hold begins again after a move

What is left of [long-step-never-finishes](long-step-never-finishes.md), found by the model that fixed it.

**Was open.** A step has no restart files, so only an image can save it. With a socket, a device or a static program, every capture is refused. Saving its files alone and running it
again would run a command on its own half-done work. Failing the job at once, as `--checkpoint process` does, would fail steps that fit a pilot. The job fails, and names the step, after about four pilots.

**Closed** by [deleting the restart markers](../markers-are-deleted.md). A job with `--checkpoint files` is now cut only between steps, and a lost step runs again from its start.
The tests of the markers went with them; `tests/pilot/test_scripts_at_random.py` and `test_between_steps.py` take their place.
