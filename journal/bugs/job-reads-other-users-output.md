# One user's job can read another user's output from the site's store

It was a known bug, which a model reproduced. A job runs `grep` on the store's `path`, and prints what another user's job printed.

**Open.** No fix is possible without root or user namespaces, which no site may need (B19). Pilots, daemons and all jobs run under one account, and the
kernel gives a process whatever its account can read. Refusing the store's path in the file layer would stop this script, but not a program that talks
to the kernel itself, nor one that reads the site's credentials and asks the store. That would be a guard that only looks like one. Encrypting each
user's data fails for the same reason: the proxy that holds the key has the same account.

Landlock needs no root, and was weighed but not built. Kernels before 5.13 lack it, so a job would be fenced at one site and not at the next. Nor does it stop a
program from asking the queue, through its socket, to run a command under the same account outside the fence.

`add-user` says so when the second person is let in. People who must not see each other's data need a deployment each, under their own accounts.

**Test.** `tests/known_issues/test_deployments.py`.
