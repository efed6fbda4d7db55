# The watch for a hung gateway could hang on one

`tests/store/test_hung_gateway.py` timed out once under load. In a loop it did so 3 times in 98 runs, and the tasks' stacks were alike each time.
The watch was in the handshake of its own new connection, and the gateway of that connection had frozen after it had begun. That dial may take half a lease, and the watch looked at no call meanwhile.

Its dial now ends after 5 s, and it tries again. The unchanged test then passed 239 times in 239.
