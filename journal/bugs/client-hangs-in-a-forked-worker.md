# A `Client` hung in a worker of `multiprocessing.Pool`

Found by a model testing the clients.

**Cause.** Its event loop runs in a thread, which a forked process lacks.

**Fix.** Each process gets a connection of its own at its first call. The parent's is kept and never closed there, since both share its epoll.

**Test.** `tests/cli/test_keys.py`, `test_a_client_serves_a_forked_process_and_its_parent`.
