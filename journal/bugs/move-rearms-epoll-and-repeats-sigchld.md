# move-rearms-epoll-and-repeats-sigchld

Found by a model testing the core's checkpoints. After a move SIGCHLD came twice, used-up epoll events fired again, and a memfd had lost its seals.

**Cause.** Making a zombie again signals its parent, adding a watch reports what is ready, and seals were not saved.

**Fix.** The restore takes that SIGCHLD, and the events of watches that were used up. It sets the seals, the sizes of a socket's buffers and the flags of stdout.

The kernel does not show which edge is waiting, and taking one to find out would change the running program. So an epoll that has any event waiting at the cut still reports each ready edge once more, and a used-up `EPOLLONESHOT` watch still reports a later hang-up. No event is lost.

**Test.** `tests/image/test_families.py`: one program prints the same with two moves as without Towline.
