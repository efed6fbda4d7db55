# move-drops-helper-of-earlier-step

Found by a model testing the core's checkpoints. A process that the `before` step left running was gone after a restart.

**Cause.** Only the images of the present phase were loaded.

**Fix.** A node loads every image whose rank lives there.

With `--checkpoint files` no image was taken at all. Now the first node adds one of just those helpers to each capture, and a restart releases them before it
starts the ranks. That costs a copy of their memory at each marker, and gives the job the ids and the limits of a restore.
[restart-drops-helper-with-socket](restart-drops-helper-with-socket.md) remains.

**Test.** `tests/image/test_scripts.py`.
