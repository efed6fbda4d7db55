# After any library was installed, a repeat under a key was refused

Found by a model that checked its record of requests against the promises.

**Cause.** `/etc/ld.so.cache` goes with a job, and counted in its id. Any package rewrites it.

**Fix.** It no longer counts. The libraries that it leads the job to still do. A repeat also sends the id as it used to be made, so that stored keys still match.

**Test.** `tests/cli/test_keys.py`, `test_the_loaders_cache_is_no_part_of_a_submission`.
