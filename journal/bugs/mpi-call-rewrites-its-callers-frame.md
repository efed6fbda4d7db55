# An MPI call wrote six words of its caller's frame back

**Found by** a model that read the disassembly while it fixed [intel-bfloat16-message-loses-half](intel-bfloat16-message-loses-half.md).

**Cause.** Each wrapper takes twelve arguments, whatever the call has. For a tail call the compiler loads the last six from the stack and stores them again. For a shorter call
those are the caller's variables, so another thread's write in those few instructions would be undone. No such lost write was seen, but a read-only frame showed the stores.

**Fix.** The two libraries are compiled without tail calls.

**Test.** `tests/fabric/test_callers_frame.py`.
