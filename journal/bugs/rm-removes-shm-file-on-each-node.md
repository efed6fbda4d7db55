# `rm` of a file in `/dev/shm` succeeds once on each node

What is left of [shm-file-is-removed-twice](shm-file-is-removed-twice.md), found by the model that fixed it.

**Open.** `rm` removes only its node's stand-in, so `rm TICKET && work` can work twice. Refusing `rm` too would fail scripts that tidy up with a glob
([shm-glob-fails-the-job](shm-glob-fails-the-job.md)), which are far more common. The cure is to have the maker's node remove the file and answer. It has not been built.

**Test.** `tests/known_issues/test_nodes.py`.
