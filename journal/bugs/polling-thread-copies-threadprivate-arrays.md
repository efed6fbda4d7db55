# A Fortran model with large threadprivate arrays needs them twice on the libfabric carrier, and fails for memory that it does not need on TCP

Found by the tester of what runs inside the ranks. A model with one thread and 200 MB of `threadprivate` data runs on two nodes of a site
with a provider, with `--memory-per-rank 350M`. "failed: rank 0 ran out of memory: it uses 384 MiB of 350 asked for".

**Cause.** libc gives the polling thread a cleared copy of all the program's thread-local data.

**Fix.** The thread begins by giving back the pages of each zero-filled block of 1 MB or more. They read as zeros either way. That also
serves a rank that opens a window.

**Test.** `tests/network/test_carrier.py`, `test_the_thread_that_polls_keeps_no_copy_of_thread_local_arrays`.

**Cost.** The copy still exists while libc clears it, and still takes address space. Thread-local data with initial values stay copied.
