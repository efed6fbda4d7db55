# Writes through a mapping that `mprotect` made writable were lost on a tmpfs

Found by a model testing checkpoints. The job completed with a file of zeros.

**Cause.** Only `mmap` was checked. The audit relied on the file's time, which a tmpfs does not move for such a store.

**Fix.** A process remembers between which addresses it has shared mappings that could be made writable, also through `mremap`. For
`mprotect` there it asks the proxy, which fails the job and lets no cut count. The first try refused the call as well, and the program
died of SIGSEGV beside the real cause.

**Test.** `tests/files/test_refusals.py`, `test_a_shared_mapping_that_is_made_writable_fails_the_job_though_the_disk_shows_nothing`.
