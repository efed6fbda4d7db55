# `sites` advised a higher quota when a store's disk was full

Found by a model fixing the stores. It said that the quota was 100% taken at a site that had none.

**Cause.** The scheduler is told only a site's room, and took every limit on it for a quota.

**Fix.** It says that the storage is full, and names `quota_bytes` only where one is set.

**Test.** `test_why_and_sites_name_a_slow_link_and_a_full_quota` in `tests/scheduler/test_transfers.py`.
