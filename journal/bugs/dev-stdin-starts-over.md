# dev-stdin-starts-over

Found by a model testing the core's checkpoints. Lines that a script had read came again from `/dev/stdin`.

**Cause.** The job's input is a file, which Linux opens afresh by that name. Under `mpiexec` it is a pipe.

**Fix.** The proxy marks the input with `O_DSYNC`, which means nothing for reading. Opening a marked descriptor by name duplicates it, in the library and for traced programs. A script's own `< file` has no mark, and starts over as on Linux.

A real pipe would need a feeder whose position is part of every cut.

**Test.** `tests/image/test_scripts.py`.
