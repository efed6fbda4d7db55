# `rm` of a file in `/dev/shm` succeeded once on each node

What was left of [shm-file-is-removed-twice](shm-file-is-removed-twice.md), found by the model that fixed it. `rm TICKET && work` worked twice.

**Cause.** `rm` removed only its node's stand-in.

**Fix.** The maker's node removes the real file and answers, and only then may the stand-in go (`pilot/files/outside/shared_memory.py`). No cut is taken in between,
since a restored `rm` would find nothing, and the task would be done by nobody.

**Rejected.** Refusing `rm` fails scripts that tidy up with a glob ([shm-glob-fails-the-job](shm-glob-fails-the-job.md)). Passing on `rm -f` too would let
`rm -f /dev/shm/stage.*` on a fast node take the file that a slow one still needs, in a script that is sound with one rank a node. For what `rm -f` does, see [forced-rm-leaves-shm-file-to-its-maker](forced-rm-leaves-shm-file-to-its-maker.md).

**Closed** by [one owner for each name](../shared-memory-names.md), which replaced the rules above: any use by another rank now fails the job.

**Tests.** `tests/end_to_end/test_shared_memory.py` and `tests/files/test_shared_memory.py`.
