# timeout-does-not-end-go-tool

Found by a model testing the core's checkpoints. `timeout` and `kill` did not end a Go tool.

**Cause.** The job's signals travel as real-time stand-ins, which Go drops.

**Fix.** The tracer turns a stand-in back into the real signal, and what the tool sends into a stand-in. It first has the tool put the ignored signals back to their defaults, since Go keeps SIGINT and SIGHUP ignored if it finds them so.

Where tracing fails, the proxy leaves a note in the run directory. The process then puts SIGINT and SIGHUP back to their defaults before it starts the tool, and from
then on `kill` sends the real signal before the stand-in. All other processes ignore the real one.

**Test.** `tests/files/test_unobserved.py`.
