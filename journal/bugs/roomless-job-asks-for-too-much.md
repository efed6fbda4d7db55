# A job with no room may wait for more than it needs

Suspected by a model that tried to break the fix of [roomless-job-uses-more-pilots](roomless-job-uses-more-pilots.md), and shown by another with real proxies and a store. Four nodes
that each had the same file of 15 MB reported a need of 73 MB, and the cut fitted a quota of 47 MB.

**Cause.** The lead adds up what each node has tried to write, and a store keeps equal chunks once.

**Fix.** After a failed cut, each node lists the chunks that it has tried to write, by the first 8 bytes of their hashes, and the lead counts each once. A cut that is stored sends no list.
Taking the largest node's share would have a wide job use up many more pilots before it asks for enough.

**Test.** `tests/pilot/test_refused_cuts.py`.
