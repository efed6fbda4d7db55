# long-stack-loses-library-folders

Found by a model following earlier testers' leads. Of 70 Spack-style libraries, 35 found their data.

**Cause.** Folders beyond the search path's limit were reached by links.

**Fix.** A process reads those links as it starts. [libraries-by-name.md](../libraries-by-name.md) has the options.

**Test.** `tests/end_to_end/test_libraries.py`.
