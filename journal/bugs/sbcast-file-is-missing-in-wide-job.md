# On over 8 nodes, a file that `sbcast` had put below `/tmp` was missing on all but the first

**Found by** a model testing the working directory. Eight of nine ranks ran with their defaults, and the job completed.

**Cause.** `broadcast_to` asked the node's disk, where another node's new file is deferred.

**Fix.** It has the file laid out first. A static program's raw calls never came to `broadcast_to` at all, on any number of nodes, and now do.
The proxy's other looks at a job's paths, for libraries, the standard input and the success check, already lay their files out.

**Test.** `tests/end_to_end/test_wide_scripts.py`.
