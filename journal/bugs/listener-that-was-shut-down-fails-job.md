# listener-that-was-shut-down-fails-job

**Fixed.** Found by a model testing cells, TCP and images. After `shutdown` on a listener, each cut ended the incarnation, until the job failed.

**Cause.** A cut accepted for as long as a listener was readable. One that is shut down is so for ever, and any error there counted as a lost connection.

**Fix.** The cut tells such a listener by `POLLRDHUP`, saves that, and the restore shuts it down again. Connections that still wait there are closed, as TCP does at the `shutdown`. That changes clients
that may have been saved already, so this one attempt is refused and the next is taken. The incarnation is broken off only if a connection was really taken.

**Test.** `tests/pilot/test_tcp.py`.

**Left.** Until it is closed, such a listener keeps its port, and an `accept` that does not block gives `EAGAIN` in place of `EINVAL`.
