# deferred-name-is-taken-twice

A socket could be bound to a [deferred file](../deferred-files.md)'s name. A socket that came first hid another node's new file for good. And a file that was put there behind the library's back was silently replaced when the
deferred one was laid out, so no audit saw it.

**Cause.** Deferring took for granted that the name is free on the disk.

**Fix.** `bind` and `connect` ask first. A name that the disk has is not deferred. Laying out fails the job if it meets a stranger. Each of the last two costs the proxy one `access` for a file.

**Tests.** `tests/files/test_deferred.py` and `test_wide.py`.
