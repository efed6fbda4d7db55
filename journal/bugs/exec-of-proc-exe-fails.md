# Running `/proc/PID/exe` failed

A lead from a model that read the fixes. It repeated in the lab, with the submitter's software and with the site's.

**Cause.** For the kernel, a process's executable is the loader or the restorer. Only `/proc/self/exe` of a job's own program was led elsewhere.

**Fix.** `exec` reads any such link as the program would (`native/files/entry.c`). Another process's link to a restored program of the site's still cannot be read, as the manual
says, and running it fails with a remedy.

**Test.** `tests/end_to_end/test_process_identity.py`.
