# After a move, an epoll that had another event waiting reports a used-up edge again

What is left of [move-rearms-epoll-and-repeats-sigchld](move-rearms-epoll-and-repeats-sigchld.md), found by the model that fixed it.

**Open.** The kernel does not show which edge waits, so `pilot/image/epolls.py` keeps all of them if any does. None is lost.

**Test.** `tests/known_issues/test_programs.py`.
