# queue-signal-kills-go-tool-unnoticed

Found by a model testing the core's checkpoints. The queue's SIGTERM killed a Go tool, and the checkpoint that followed counted.

**Cause.** The shield is an inherited `SIG_IGN`, which Go's runtime replaces.

**Fix.** The tracer drops the queue's signals, and follows a child that loads the library until that has its own shield. Where a node forbids tracing, no cut or exit counts if such a program has run since the queue's warning.

**Test.** `tests/files/test_unobserved.py`.
