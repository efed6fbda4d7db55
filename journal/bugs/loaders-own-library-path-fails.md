# `ld.so --library-path DIR PROGRAM` exits with status 127

Found while [such programs were made to be decoded](undecoded-code-gets-the-nodes-id.md).

**Cause.** That option takes the place of `LD_LIBRARY_PATH`, through which the loader finds Towline's MPICH for the library that Towline preloads. It said that `libmpi.so.12` was missing.

**Fix.** When a job's process starts a loader, `native/image/software.c` puts Towline's directories before the option's value, as it does for the variable.

**Rejected.** A run path in the preloaded library would come before the directories by which a job's own MPI is chosen.

**Limits.** A submission still looks for a named program's libraries by `LD_LIBRARY_PATH`, and says so if one is missing. A loader that is itself the job's command is refused at submission, as a library.

**Test.** `tests/cli/test_loader.py`.
