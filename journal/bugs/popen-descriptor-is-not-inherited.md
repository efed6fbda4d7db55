# popen-descriptor-is-not-inherited

Found by a model following earlier testers' leads. A second command could not read a `popen` stream as `/dev/fd/N`.

**Cause.** The descriptor stayed close-on-exec.

**Fix.** It is so only with `e` in the mode, and each later child of `popen` closes the earlier streams, as in glibc.

**Test.** `tests/image/test_families.py`: one program prints the same with two moves as without Towline.
