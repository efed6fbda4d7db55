# One user's job can read another user's output from the site's store

It was a known bug, which a model reproduced. A job runs `grep` on the store's `path`, and prints what another user's job printed.

**It stayed open at first.** No fix is possible without root or user namespaces, which no site may need (B19). Pilots, daemons and all jobs run under one account, and the
kernel gives a process whatever its account can read. Refusing the store's path in the file layer would stop this script, but not a program that talks
to the kernel itself, nor one that reads the site's credentials and asks the store. That would be a guard that only looks like one. Encrypting each
user's data fails for the same reason: the proxy that holds the key has the same account.

**Tried: Landlock,** which needs no root. The rank parent fenced itself, and so all of a job's processes, from reading the stores, the coordinators' records and
the credentials. Landlock has only rules that allow, so it allowed every entry beside those paths and beside each of their parents. On real daemons:

| Job | No fence | Fence |
|---|---|---|
| Searches the store for another user's output | Finds it | Is refused |
| Writes and reads in its working directory, or in a `TOWLINE_WRITABLE` that exists beside the home | Works | Works |
| The same in a `TOWLINE_WRITABLE` that is a parent of the home or a store, as `$HOME` or `$SCRATCH` usually is | Works | Cannot read its own new file |
| The same in a `TOWLINE_WRITABLE` that it makes itself in such a parent | Works | Cannot read its own new file |

A rule binds to an entry that exists, and a fence can never be widened. So the last two cannot work unless the parent is allowed, and the store with it, and that is just how the
case names the store. The change was taken out. It would not have been a barrier either: a job that may write in the account's home can change what the next
pilot runs, or ask the queue to run a command outside the fence, and kernels before 5.13 have no Landlock.

**Fix.** [A fence of namespaces](../fence.md). A node that has none takes no job of a deployment with several users, unless they trust each other.

**Tests.** `tests/fence/`.
