# A job failed with SIGILL at one site, though another could run it

A lead that a model followed up. Only unchecked AVX-512 is seen at submission. A binary built with `-march=native` for any other feature failed if it was
placed at a site without that feature, or moved there after hours. The machine had one kind of processor, so the test states `cpu_flags` and raises the signal.

**Cause.** The failure counted as the program's, whatever the site.

**Fix.** If a site of the incarnation lacks a feature of another open site, and the others can hold the job, it keeps off that site and goes on from its
checkpoint with no retry used. A program that traps by itself thus runs once more for each such site before it fails. A new leader forgets the sites, and
learns them again in the same way.

**Not chosen.** Searching binaries for every instruction set. Bytes cannot tell code from data, or checked use from unchecked, surely enough to close a site.

**Test.** `tests/cli/test_processors.py`.
