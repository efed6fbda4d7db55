# With `--checkpoint files`, a step that no image can hold begins again after a move

What is left of [long-step-never-finishes](long-step-never-finishes.md), found by the model that fixed it.

**Open.** A step has no restart files, so only an image can save it. With a socket, a device or a static program, every capture is refused. Saving its files alone and running it
again would run a command on its own half-done work. Failing the job at once, as `--checkpoint process` does, would fail steps that fit a pilot. The job fails, and names the step, after about four pilots.

**Test.** `tests/known_issues/test_nodes.py`.
