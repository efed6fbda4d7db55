# A hard link missed the change to a large input that the job then removed

What was left of [outside-hard-link-misses-write](outside-hard-link-misses-write.md). With an input of 40 MiB, the link from elsewhere kept the old content, and `run` exited 0.

**Cause.** A job keeps only 32 MiB of inputs that it has changed and removed. Of a larger one no trace was left, so the client could not tell it from one that was merely removed.

**Fix.** Each cut lists those that it did not keep. If such a file has a hard link from elsewhere, a fetch to the submitted directory writes everything else, names it, and exits 1.

**Rejected.** Keeping them all: a model that overwrites its restart files and later removes them would carry a whole set in every checkpoint. Keeping those that had a link at submission: the count of links
would become part of the inputs, so a backup by `cp -al` would break a key.

**Test.** `tests/cli/test_hard_links.py`.
