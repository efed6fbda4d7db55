# With `--checkpoint files`, lines between the state and its marker come twice

**Open.** Found by a model that ran the known bugs. No fix is possible.

Take two programs that make the same calls up to the marker: both print `1 2 3` and write the same bytes. One resumes at step 3, and the
other at step 4. The first needs the line `3` dropped from the capture, and the second needs it kept. Only the restart files' meaning
tells them apart.

Dropping what the restarted program prints again fails too: a model that prints the same line at each step would lose true output, and a
banner hides the overlap. Losing lines is worse than repeating them, as a restart by hand under `mpiexec` does. `--checkpoint process`
has no such fault, nor has a program that writes its marker before the next step's line.

The two programs were built. Their `strace` records up to the marker are equal byte for byte, and after a restart one prints `3 4` and the other `4`.

**Test.** `tests/known_issues/test_programs.py`.
