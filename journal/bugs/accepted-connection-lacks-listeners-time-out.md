# An accepted connection lacks its listener's time-out

**Fixed.** A model testing public reports found it. A server set `SO_RCVTIMEO` on its listener, and one silent client blocked it for ever.

A TCP socket inherits its listener's options, and a Unix socket does not. `accept` now copies those that a swap copies, but not `O_NONBLOCK`, which TCP does not pass on either. That adds about 3 µs to an `accept`.
The kernel copies them when the connection is made, and Towline when it is accepted.

Test: `tests/pilot/test_tcp.py`, `test_an_accepted_connection_has_its_listeners_options`.
