# Keeping one user's job from another's data

**Problem.** Pilots, daemons and jobs run under one account at each site. A job ran `grep` on the store and printed another user's output
([the bug](bugs/job-reads-other-users-output.md)). It could as well read running jobs, the credentials and the account's keys.

**Decision.** A job's processes run in user, mount and IPC namespaces, and a node that cannot make them takes no such job. `docs/security.md` has the rules.

## The mechanism

| Option | Result |
|---|---|
| Encrypt each user's data | The account can read the key, and a running job's files are clear. Not built. |
| Refuse paths in the file library | A program that calls the kernel itself passes. Not built. |
| Landlock | Built earlier. It has only rules that allow, so a writable place above the home could not work, and in a prototype `multiprocessing.Pool` broke. |
| User and mount namespaces | Chosen. With them forced on for every job, 215 of 218 tests of real programs, moves and refusals passed. Two failures were a real bug (a named directory that did not exist yet), and one test looks into the host's `/dev/shm`. |
| A PID namespace too | The only way to have the kernel hide command lines. The proxy, the file table's locks and the tables of restored ids all use the host's ids, so it would mean rewriting those. The library and the guard withhold other processes' files in `/proc` instead. The kernel already denies `environ`, `mem`, `fd` and `root` across sibling user namespaces. |
| One user to a node | It would close signals and command lines too, but leaves slots idle, and several proxies can share a host. Not built. |

The IPC namespace is needed because a job could attach another's System V segment. But then the proxy no longer saw the job's own objects, and would have taken a cut
that lacks them. A table in `/proc/sysvipc` shows the namespace of whoever opened it, so the script opens all three inside and hands them to the proxy.

## What to hide

A list of secret paths always lacks one. So the account's whole home, `/tmp`, `/run` and `/var/spool` are hidden, and what jobs need is shown again. Hiding `/tmp` and `/run` also
removes the sockets of `munge`, `tmux`, `ssh-agent` and systemd, each of which would run a command outside. A read-only mount does not stop a `connect`.

A hidden directory that leads to something shown must be searchable, and then the kernel says "not found" for all else in it. "Permission denied" is no better, since
`[ -e FILE ]` takes it for absence too. So a fenced job asks its proxy about every outside path, and fails if the node has something there. The price is that a job can test a guessed name. In the stores
and other jobs' directories the answer is always "Permission denied".

Read-only mounts had a similar trap. The library did not ask the proxy about a write that would fail by itself, so `echo result > /elsewhere; true` would have completed. It now asks after `EROFS` too.

## The proxy stays outside

It serves several jobs and holds the site's credential, so it cannot enter. That leaves these ways out, of which the prototype closed none:

| Way | Closed by |
|---|---|
| A restore opens the current directory and hands it over. `..` from there leads through the host's mounts. | `Fence.open`, which walks from the fence's root. `openat2` would do that from Linux 5.6 only. |
| A file that was open at the cut has become a link by the restore; stdin or the success file is a link. | The same, and `may_read`. |
| A job replaces its file in `/dev/shm` by a link, and the cut saves the target. | Links are refused there, and the cut does not follow them. |
| The proxy hashes, lists or parses a path for the job. | `pilot/software/hidden.py`. |
| The ranks' parent has the proxy's log as stderr, and the host's Python as `/proc/PID/exe`. | It gets `/dev/null`, and is executed again inside. |
| Copies of mapped files are cached for all jobs. | A fenced job keeps its own. |

A program that forges the file table, or plants links in its run directory, might still mislead the proxy. Closing that needs a process for each incarnation, inside the fence. It was not tried.

## When

The coordinator cannot know of `add-user`, which runs offline, and a monitoring account must not fence a person who is alone. The first idea was to count the names that have submitted. But then the first
*user's* job runs unfenced, and can keep the admin's key for later. So anyone who is no admin turns the fence on, and only admins' jobs ever run without it.

Those that are running are held and released. The newcomer's upload waits, since otherwise the data would be in the store while they can still read it. Such a job keeps the account's home and its
`TOWLINE_WRITABLE`, or it would fail half way for a rule that did not exist when it was accepted.

A pilot that cannot fence is given back and counts as a refusal, so its site is asked again after ever longer waits. Closing the site for good would miss a mended kernel, and nodes that differ.

## Cost

Medians of 15, on 32 cores at a load of 46: 73 ms to make a fence and 21 ms to enter it, on each node of each incarnation. The trial as a proxy starts takes 23 ms, beside its other work. At first that trial made a whole
fence. That touches every mount, so a dead file server would have delayed the pilots of a person who needs none.
