# `ld.so --library-path DIR PROGRAM` exits with status 127

Open. Found while [such programs were made to be decoded](undecoded-code-gets-the-nodes-id.md).

**Cause.** That option takes the place of `LD_LIBRARY_PATH`, through which the loader finds Towline's MPICH for the library that Towline preloads. It says that `libmpi.so.12` is missing.

| Option, by reasoning | Why not yet |
|---|---|
| Add Towline's directories to the option's value | The proxy does not see a program's arguments, so it needs C. |
| A run path in the preloaded library | It would come before the directories by which a job's own MPI is chosen. |

**Test.** `tests/known_issues/test_loader.py`.
