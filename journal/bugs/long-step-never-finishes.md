# With `--checkpoint files`, a step that outlasts a pilot never finished

Suspected by a model that tested the last release, and shown by the model that fixed it. Promise J19.

**How it showed.** With pilots of 20 s and a step of 45 s, a `before` step began four times, and the job failed with a reason that blamed the restart marker. An `after` step began nine times in 150 s, with no end in sight.

**Cause.** The lead refused every cut during a step. During `after` it answered with the ranks' last restart set, which each try wrote anew, so the coordinator saw progress.

**Fix.** An order during a step takes process images, for jobs of level 4. If no image can hold the step, the order waits for a marker, as before. The last set gets an order
to itself, since [the image may not fit](step-image-loses-the-last-set.md), and a job with `TOWLINE_WRITABLE` [gets no such image](moved-step-loses-its-scratch-files.md). Such a cut ends no set, and resuming from it is no restart: else a file that the step replaces would get a `.before-restart-1` copy, and a file that it reads would pass for a state.
A run that ends in an unsaved step counts towards the limit on runs without a marker, and the reason names the step. [What is left](step-with-socket-begins-again.md).

**Cost.** Such a checkpoint has the limits of any image: a node may refuse it, where the job used to go back to its last set.

**Test.** `tests/pilot/test_moves.py`, `tests/files/test_restart_sets.py`. The simulation's checker now judges a cut of a step as it does any image.
