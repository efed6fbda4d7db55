# fclose-of-popen-does-not-wait

Found by a model testing the core's checkpoints. `fclose` of a `popen` stream returned before the command had ended.

**Cause.** In glibc `pclose` and `fclose` are one function. Towline's own `popen` made a plain stream.

**Fix.** `fclose` waits for a stream's child, and `pclose` is another name for it.

**Test.** `tests/image/test_families.py`: one program prints the same with two moves as without Towline.
