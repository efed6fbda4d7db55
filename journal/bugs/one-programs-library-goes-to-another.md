# one-programs-library-goes-to-another

Found by a model testing real programs and travelling software. A model linked with the system's zlib ran with the private build of another program of the job.

**Cause.** The bundle kept one path for each library name, and a node tried it before the system's folders.

**Fix.** The survey has the submitter's loader cache, and the recorded path serves only where their loader would have found none. Plug-ins that need two builds of one name bring both. Dropping private builds from the table was rejected: it would change every such bundle's id, and lose the fallback for a script that overwrites `LD_LIBRARY_PATH`.

**Test.** `tests/end_to_end/test_libraries.py`.
