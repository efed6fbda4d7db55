# `singleton` brought only the last ended namesake's files

Found by a model testing chains and connectors. A job that collects three parts found only the third.

**Cause.** The client assumed that the newest namesake had followed the others.

**Fix.** It follows each namesake from the directory that the directory has not wholly had. A rerun stands for its first try. See [the design](../whose-changes-a-directory-has.md).

**Test.** `test_singleton_brings_the_files_of_every_namesake` in `tests/end_to_end/test_fetching_chains.py`.
