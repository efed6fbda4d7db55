# timeout-does-not-end-go-tool

Found by a model testing the core's checkpoints. `timeout` and `kill` did not end a Go tool.

**Cause.** The job's signals travel as real-time stand-ins, which Go drops.

**Fix.** The tracer turns a stand-in back into the real signal, and what the tool sends into a stand-in. It first has the tool put the ignored signals back to their defaults, since Go keeps SIGINT and SIGHUP ignored if it finds them so.

On a node that forbids tracing, only SIGKILL ends a Go tool.

**Test.** `tests/files/test_unobserved.py`.
