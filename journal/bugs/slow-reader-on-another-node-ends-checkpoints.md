# slow-reader-on-another-node-ends-checkpoints

**Fixed.** Found by a model testing cells, TCP and images. A sender to a slow reader on another node got 4 MiB further ahead at each cut. At 256 MiB every cut was refused.

**Cause.** A cut emptied the sender's socket into the reader's proxy.

**Fix.** The bytes in the socket of a sender that may send more stay there. The cut peeks at them, saves them with that end (`TcpEnd.unsent`), and a restore writes them back. A piece that is on
its way is now taken at once, and the answer says whether there is room for the next. So a cut can deliver it without letting the sender go on, and a restored half asks before it reads.
The limit of 256 MiB is gone. Over ten cuts the sender stayed 12.4 MB ahead.

A first try gained 4 MiB at each move. The new socket held a few kB less than the old, and the restore made room by taking all of its bytes. It now takes only what it must, 36 kB in the test.

**Test.** `tests/pilot/test_tcp.py`, with cuts and with moves.
