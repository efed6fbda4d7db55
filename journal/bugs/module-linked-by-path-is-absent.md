# module-linked-by-path-is-absent

Found by a model testing real programs and travelling software. A module that needed a library by its path got "No such file".

**Cause.** Such needs were left to the loader, which opens them unseen.

**Fix.** The proxy finds it, and fails the job if it did not go. A stub whose soname is that path leads the loader to the copy. [libraries-by-name.md](../libraries-by-name.md) has the options.

**Test.** `tests/end_to_end/test_libraries.py`.
