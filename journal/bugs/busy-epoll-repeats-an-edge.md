# After a move, an epoll that had another event waiting reports a used-up edge again

What is left of [move-rearms-epoll-and-repeats-sigchld](move-rearms-epoll-and-repeats-sigchld.md), found by the model that fixed it.

**Cause.** The kernel does not show which edge waits, so all were kept if any did. And a capture emptied and refilled each pipe, which made a new edge
even with no move.

**Fix.** The parked process takes the waiting events, which names their watches, and sets those watches again (`pilot/image/epolls.py`). A pipe is copied
with `tee`. The test is `test_an_epoll_keeps_the_edges_that_wait_and_no_others` in `tests/image/test_resources.py`.

**Open** for an epoll in which two watches have the same data, or one is exclusive or has lost its descriptor. An event then does not name its watch, or
cannot be brought back, and a wrong guess would lose an edge. An edge of a pipe's
writing end, of a timer or of a hang-up may also come once more.

**Tried.** Giving a watch other data for the look makes an edge, but behind those that wait. So a prototype added a ready watch as a marker, gave each watch data of its
own, and took the events before the marker for the true ones. It then gave the data back, and took the edges that this made. With five eventfds it was right in 1,000 of
1,000 tries. But that last step also takes a true edge that has come meanwhile, from the process that runs on: with a timerfd due within 1 ms, 429 of 1,000 were lost.
Sockets and writing ends have edges from outside too. An edge too many does less harm than a hang, so it was not put in.

**Test.** `tests/known_issues/test_programs.py`.
