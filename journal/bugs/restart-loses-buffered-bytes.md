# With `--checkpoint files`, a restart loses what other buffers held at the marker

What is left of [restart-loses-buffered-records](restart-loses-buffered-records.md), found by the model that fixed it.

**Open.** Nothing outside a program can flush the buffers of C++, Python or HDF5, nor safely those of a rank that is stopped at any instruction. Unformatted Fortran
with no buffer would make a system call for each item of a list. Adding the file's next write to the capture would cut a record in two, and that write
may not come before the next set. A kill under `mpiexec` loses these bytes too.

**Test.** `tests/known_issues/test_nodes.py`.
