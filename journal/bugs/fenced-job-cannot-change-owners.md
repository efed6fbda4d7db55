# Behind a fence, `tar x` under root and `chgrp` failed

Found by a model that ran 37 ordinary scripts with and without a fence, and compared them.

**Cause.** The user namespace maps only the account's own ids, and the kernel answers `EINVAL` for any other, even for one of the account's groups.

**Fix.** For the job's own files the call succeeds, since their owners are never kept. For a file outside it gives `EPERM`, so that nothing is dropped in silence. Mapping more ids needs a privilege.

**Test.** `tests/fence/test_moves.py`.
