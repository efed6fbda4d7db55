# `rmdir -p --ignore-fail-on-non-empty $PWD/u/v` failed

A lead of a model testing unchanged programs. The manual says that removing the working directory gives `EBUSY`, which that option passes over. It gave `EINVAL`.

**Cause.** The walk keeps such a directory from being removed by adding `/.` to its path, and the kernel's error for that came through.

**Fix.** The error is `EBUSY`, unless the program itself gave the dot.

**Test.** `test_the_removal_of_a_tree_ends_quietly_at_the_directory_itself` in `tests/files/test_submitters_paths.py`.
