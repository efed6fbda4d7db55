# In a folder that existed already, every account could read the databases

Found by a model testing the operator's tools. `index.sqlite`, `mirror.sqlite`, `control.sqlite` and their logs had mode 644. They hold small inputs, stdout and
`--env` values.

**Cause.** Privacy rested on making `path` with mode 700, which leaves an operator's own folder as it is. SQLite follows the umask.

**Fix.** Each database is created with mode 600 before SQLite opens it, and its logs inherit that. At the start, files of earlier releases are mended, damaged
ones too. The operator's folder is left alone. An existing file is never opened for this, since closing it would release the process's locks on it. I also
gave etcd a umask, and took that back: all its files lie in a folder of their own, with mode 700.

**Test.** `tests/store/test_privacy.py`.
