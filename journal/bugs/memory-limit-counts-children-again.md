# memory-limit-counts-children-again

Found by a model testing the core's checkpoints. A rank within its limit was failed when it called `system` or forked readers.

**Cause.** Each process's resident pages were added up, shared or not.

**Fix.** A sum over the limit is confirmed three times with `Pss_Anon`, leaving out children of `vfork`. Orphans and the children of other threads now count too, for jobs of this release.

**Test.** `tests/image/test_scripts.py`.
