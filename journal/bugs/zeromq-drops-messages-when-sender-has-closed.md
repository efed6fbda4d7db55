# ZeroMQ drops messages once their sender has closed

**Fixed.** A model testing TCP within a job found it. A rank pushed 3,000 messages and ended, the collector got about 1,050, and the job completed.

The Unix socket behind a connection hangs up as soon as its peer has closed, and ZeroMQ takes that for a broken connection. The manual listed the difference as harmless. The event is now hidden until TCP would give it, in `poll`, `ppoll` and all waits of an epoll.
Real ZeroMQ gets 3,000 of 3,000. [The decision](../hiding-early-hang-ups.md) has the options, the failed tries and the cost.

Test: `tests/pilot/test_tcp.py`, `test_a_connection_hangs_up_only_when_the_kernels_would`: on one node, on two, and through a move each way.
