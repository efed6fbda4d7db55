# move-drops-helper-of-earlier-step

Found by a model testing the core's checkpoints. A process that the `before` step left running was gone after a restart.

**Cause.** Only the images of the present phase were loaded.

**Fix.** A node loads every image whose rank lives there.

**Test.** `tests/image/test_scripts.py`.
