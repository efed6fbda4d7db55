# An inline `getpid` passed for a harmless call

Found by a model that tested the decoder with small C programs. Eight of nine printed the kernel's id, and completed.

**Cause.** The decoder followed a number in the order of a function's bytes. After `if (c) n = 39; else n = 24;` it saw only 24, and likewise in a loop. It did not notice `n += 15` in a slot of the stack, a write
through a pointer, or a wrapper that is also called through a pointer. Any binary that merely named a `__sanitizer_` function was exempt. And `gcc -Oz`, which sets a register by `push` and `pop`, was refused for a harmless call.
Two more were found by trying other ways in: an inline `getcwd` gave the node's directory, and a program of the job's that a static shell started was never decoded.

**Fix.** `host/call_numbers.py` merges the values of all paths, and any write that it does not understand makes the number unknown. A wrapper that is exported, or whose address is held, may get any number.
Only a sanitizer's runtime is exempt. On 2,536 dynamic binaries, Polars, PyArrow, LLVM and uv among them, it finds the same numbers as before, in 3.2 s against 3.1 s.

**Not seen still.** A case of a jump table that another case falls into gets only that one's values. A program that is started as `ld.so PROGRAM`, and the libraries of a site's own command, are not decoded on the node.

**Test.** `tests/programs/test_raw_calls.py` and `tests/image/test_raw_calls.py`.
