# cancelled-system-runs-on

Found by a model testing the fix of `cancel-does-not-end-waitpid`. A thread that was cancelled in `system` left its command running.

**Cause.** Towline's own `system` could now be cancelled, and had no cleanup.

**Fix.** As in glibc, a cancellation kills and collects the command. It also ignores SIGINT and SIGQUIT meanwhile.

**Test.** `tests/image/test_families.py`.
