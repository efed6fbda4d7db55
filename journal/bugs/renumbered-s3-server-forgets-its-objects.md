# An S3 server that has moved up in its site's list starts with an empty `path` while the bucket is down, and its objects are never read or deleted again

**Open.** `tests/known_issues/cases/renumbered-s3-server-forgets-its-objects/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: broken promise
Rank: 3
Promise: K19 (`remove` deletes a job's data at every site), and docs/storage.md: a server that keeps its address may get another place in the list, and "its objects in a bucket stay where they are".
Trigger: The site's first server is taken out, so the S3 server becomes server 0. Its host is replaced with an empty `path`, and it starts while the bucket refuses connections for a few seconds.
Expected: It waits for the bucket or chooses its folder later, and goes on with `store-b-1/`.
Got: It takes `store-b-0/` for good. The site's data is copied again from the other site, which has the only copy meanwhile. After `remove`, `sites` shows 0 B and no problem, and all 30 MB stay in the bucket. No data was lost.
Cause: `choose_folder` in store/server/bucket_folders.py returns the server's own name after an OSError, and `_claim` records that guess.
Control: The bucket answers at the start. Nothing is copied again, and `remove` empties the bucket.
Found by: a model testing the core
