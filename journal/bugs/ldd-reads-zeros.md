# `ldd bin/model` said "not a dynamic executable" if the inputs took over 16 MB

Found by the tester of the working directory. The job then failed without its files, or completed with that wrong line.

**Cause.** A loader that is run as a program reads the program that it is given by raw calls. The filter lets those pass, since libraries are brought unasked. A program is not, so the loader read the placeholder's zeros.

**Fix.** Before it executes a loader, the process maps that program, which lays it out and brings it (`native/files/loader.c`). A loader is known by its name, `ld*.so*`, so a renamed copy is not covered. Nor is a static program's own read of exactly 832 bytes from another node's new file.

**Test.** `test_the_loader_can_be_given_a_program_that_the_node_lacks` in `tests/files/test_first_uses.py`.
