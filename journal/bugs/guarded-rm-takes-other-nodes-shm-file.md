# A loop that tidied `/dev/shm` took a file that another node still used

Found by a model that tried to break the fix of [forced-rm-leaves-shm-file-to-its-maker](forced-rm-leaves-shm-file-to-its-maker.md), whose file has the design.

**Cause.** That fix took any `rm -f` after a test of the name for a claim.

**Fix.** It is none if the node has made a file of a like name itself. That is a guess.

**Closed** by [one owner for each name](../shared-memory-names.md), which replaced the rules above: any use by another rank now fails the job.

**Tests.** `tests/end_to_end/test_shared_memory.py` and `tests/files/test_shared_memory.py`.
