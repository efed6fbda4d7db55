# Where `ptrace` is forbidden, a static tool has the node's user ids and signals

What is left of [saved-user-id-is-stale-after-move](saved-user-id-is-stale-after-move.md) and [timeout-does-not-end-go-tool](timeout-does-not-end-go-tool.md), found
by the model that fixed them.

**Until it was fixed.** Only the tracer can change what such a program's calls return, or send its signals on as stand-ins. So it sees the new account, and by reading, a SIGTERM that it
sends to a dynamically linked process is ignored. Failing the job would turn away every tool that calls `stat` and does not care for the owner.

**Tried.** The filter handed a static program's `getuid` and its relatives to the proxy, which answered with the rank's first ids. That makes the test pass. But `stat` stores the owner in the
process's memory, which such a node need not let the proxy write. `busybox test -O` then denied that the job's own file was its own, which is right today. It was undone.

**Fix.** Such a binary is found by decoding it, and is refused or kept off the node. See [raw-calls.md](../raw-calls.md).

**Test.** `tests/image/test_raw_calls.py`.
