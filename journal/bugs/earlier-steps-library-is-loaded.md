# earlier-steps-library-is-loaded

Found by a model testing real programs and travelling software. A second step loaded the first step's build of a library.

**Cause.** Processes of one program share a folder of links by bare name.

**Fix.** A name there keeps its first meaning. A process that needs another file loads it through a stub with a private folder. [libraries-by-name.md](../libraries-by-name.md) has the options.

**Test.** `tests/end_to_end/test_libraries.py`.
