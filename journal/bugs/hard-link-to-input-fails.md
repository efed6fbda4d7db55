# `ln ../common/table .` failed, and the job completed on the model's default

Found by a model testing real models' scripts.

**Cause.** A link from outside into the working directory gave `EXDEV`, though at home both lie on one disk.

**Fix.** The new name gets a copy with the file's mode and time, which appears whole (`native/files/links_inward.c`). Above 256 MiB it
gets a symbolic link, since a copy would enter every checkpoint. Writing to a copy does not change the original.

Failing the job was rejected: `git`, `conda` and `ln || cp` fall back on `EXDEV`, and run rightly.

**Test.** `tests/files/test_sharing.py`, `test_a_hard_link_to_a_file_outside_gives_its_content`.
