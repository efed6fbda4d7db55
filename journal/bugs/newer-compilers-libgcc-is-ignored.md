# newer-compilers-libgcc-is-ignored

Found by a model testing real programs and travelling software. A program got the system's `libgcc_s` in place of its compiler's.

**Cause.** The job's glibc folder holds one, and comes early on the path.

**Fix.** A library whose name is also in that folder or in Towline's always gets a link.

**Test.** `tests/end_to_end/test_libraries.py`.
