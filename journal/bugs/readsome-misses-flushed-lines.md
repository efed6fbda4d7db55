# C++'s `readsome` missed what another node had written

Found by a model testing real programs. It read 20 of 400 bytes of a file that was closed before a barrier.

**Cause.** `ioctl(FIONREAD)` went straight to the kernel, so it did not recall the writer's claim on the file.

**Fix.** It waits as a seek to the end does.

**Test.** `tests/files/test_sharing.py`, `test_the_count_of_bytes_left_to_read_includes_another_nodes_last_writes`.
