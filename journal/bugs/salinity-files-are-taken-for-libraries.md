# Files of salinity are taken for libraries

**Fixed.** A model testing files found it. CMIP calls salinity `so`, and any name with `.so.` in it passed for a library. Every node brought all such files before each start, and delivery never dropped one, so jobs failed on full disks and quotas.

Now only a version may follow `.so`, unless the name starts with `lib`. The first proposal had no such exception, and so needed the old rule for running jobs on all their nodes, through ten callers. It would also have missed `libz.so.debug` in every new job.
With the exception, the only names that change are those like `plugin.so.new`. `dlopen` asks the proxy for such a file anyway, so the rule has no guard by level. A data file whose name ends in `.so` still passes for a library. Content cannot decide, since a new file has none.

Test: `tests/files/test_writable_mappings.py`, `test_a_file_of_salinity_is_no_library`.
