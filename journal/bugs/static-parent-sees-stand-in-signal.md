# static-parent-sees-stand-in-signal

Found by a model testing the fix of `timeout-does-not-end-go-tool`. A static parent read its child's end by SIGTERM as signal 63.

**Cause.** The child dies of the stand-in, and only the library translated a wait status.

**Fix.** The tracer translates it after `wait4` and `waitid`.

**Test.** `tests/files/test_unobserved.py`.
