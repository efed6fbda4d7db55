# A long send that Intel MPI buffers still hangs where memory is short

What is left of [intel-long-sends-hang](intel-long-sends-hang.md), found by the model that fixed it.

**Open.** A rank buffers long messages only within a quarter of its spare memory, and only while it receives nothing else. It cannot tell a deadlock from
a slow peer. With a larger share, a right program that allocates after such a wait could run out of memory, and the standard lets the other kind hang.

**Test.** `tests/known_issues/test_programs.py`.
