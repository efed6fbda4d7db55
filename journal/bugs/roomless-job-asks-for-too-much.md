# A job with no room may wait for more than it needs

Suspected by a model that tried to break the fix of [roomless-job-uses-more-pilots](roomless-job-uses-more-pilots.md), and shown by another with real proxies and a store. Four nodes
that each had the same file of 15 MB reported a need of 73 MB, and the cut fitted a quota of 47 MB.

**Cause.** The lead adds up what each node has tried to write, and a store keeps equal chunks once.

**Open.** Nothing is lost, and the job's `reason` names `towline release`. No fix was tried. Taking the largest node's share would have a wide job use up many more pilots
before it asks for enough. An exact figure needs each node's digests in its answer to `EndCut`, which older proxies do not send.

**Test.** `tests/known_issues/test_stores.py`.
