# A job in a subfolder writes through a link to a file above it, and the job that follows from above reads that file unchanged

Found by a model testing chains and connectors.

**How it showed.** `member/restart` is a link to `../restart`. A job that is submitted from `member` writes it. A second is submitted from
the top with `afterok`, and reads `restart`. It reads day 0, and completes.

**Cause.** The new content replaced the link, since its target lay inside the follower's directory.

**Fix.** A follower now takes each entry as it is, at its absolute path, whatever its type. See [the design](../merging-followed-jobs.md).

**Test.** `test_writes_through_links_and_in_written_folders_arrive_at_their_own_paths`, in `tests/end_to_end/test_followers.py`.
