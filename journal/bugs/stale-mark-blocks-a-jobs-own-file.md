# A stale mark kept a job from updating its own file

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** Two removed jobs had shared a file, which the user then deleted. A new job delivered that name, and was paused when it changed the
file.

**Cause.** A mark of sharing stood for a path, and outlived the file.

**Fix.** A mark stands for a path and a content. A job that writes that content itself lifts the mark's ban, and still keeps the version readable.

**Test.** `test_a_mark_does_not_outlive_its_file` in `tests/store/test_delivery_seals.py`.
