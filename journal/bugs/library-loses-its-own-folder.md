# library-loses-its-own-folder

Found by a model testing real programs and travelling software. A library that a module needed found no data beside it, and after a move no plug-ins.

**Cause.** The loader knew it by a link in the run directory.

**Fix.** Links lead to paths that hold on every node, and the process reads them and renames its link maps. [libraries-by-name.md](../libraries-by-name.md) has the options.

**Test.** `tests/end_to_end/test_libraries.py`.
