# `lsof` showed the names of another user's programs

Found by a model that ran 36 ordinary searches in a second user's job. All others found nothing.

**Cause.** `lsof` first closes all descriptors with `syscall(SYS_close_range)`. Only the C library's own `close_range` spared Towline's, so the one of the run directory was closed. The library finds the fence's mark there,
and without it withheld nothing in `/proc`, command lines included.

**Fix.** `syscall()` spares Towline's descriptors for `close` and `close_range` too.

**Test.** `tests/fence/test_privacy.py`.
