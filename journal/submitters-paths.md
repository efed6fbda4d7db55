# Showing a job the submitter's paths

## The problem

The first release sent a link that led out of the input directory as its target, and showed the directory as
`/dev/fd/800/work`. Both looked harmless, and each lost data or gave wrong answers with exit 0:

- `mv t restart.nc` over a link looked, afterwards, like a write to a file, so the client wrote it through the link into the
  archive. `rm -rf INPUT; mkdir INPUT` emptied a shared folder in the same way.
- `ln -sfn y1991 forcing` made a link inside what had become a folder, and the model read 1990.
- `$PWD/data`, expanded by the submitter's shell, read the real directory at one site and nothing at the others.
- GNU awk takes any path that starts with `/dev/fd/800` for descriptor 800.

No rule at write-back can repair the first: once the link is gone from the tree, "replaced" and "written through" are the same
output. The job has to see the link.

## Options for the node

None of the losers was built. Each fails on a case that the tests now have.

| Option | Why not, or why |
|---|---|
| Bind mounts in a user namespace | Namespaces may be off, so a second mechanism would be needed anyway. |
| Keep targets in a side directory, and rewrite links on disk | A relative link that the job renames or makes needs its text rewritten again, and `readlink` needs the way back. |
| Links as they are, targets anywhere, and every path resolved in the library | The loader and static programs do not go through the library. `./model -> ../build/model` and a static tool that reads a linked input both worked before. |
| **Nest everything as the submitter has it, and also resolve in the library** | The kernel gets every relative path right by itself. The library is needed only where a path is absolute, or leaves the copy. |

Only an absolute link's text differs on the node's disk: it gets the copy's root in front, which `readlink` strips again. I first
planned `/dev/fd/800/...` there, as it is the same on all nodes. But the proxy follows those links too, and has no descriptor 800.

The model keeps the top called `work`, and on disk that is a link into the nested copy. Making the model's root the submitter's `/`
would have changed every message, the restart markers, and the layout that old checkpoints resume into.

A directory above a mount is shown as the node's own if it has one, since `ls /home` should not shrink to one name. But `chdir`
always enters the copy: a current directory must exist on the next node too. The answer always gets `/.` appended. Without that,
`realpath` at a site where `/home` is a link walked off to a path that is not mapped.

`$TMPDIR` is `/proc/thread-self/fd/800/scratch`. A made-up path such as `/tmp/towline` would not work for static programs.
`/proc/self/...` makes `realpath` arrive at `/dev/fd/800` again, and hiding that link would break `readlink /proc/self`.

## What the walk costs

Microseconds of CPU for one call, from `benchmarks/programs/path_calls.c`, one run each on a busy machine:

| Call | Native | First release | Always walking | With the short cut | Trying `stat` first |
|---|---|---|---|---|---|
| `stat data` | 1.1 | 1.5 | 4.9 | 3.9 | 1.5 |
| `stat history/day1` | 1.2 | 1.7 | 6.5 | 5.0 | 1.5 |
| `lstat` in an open directory, as `find` and `rm -r` do | 1.1 | 1.6 | 8.4 | 2.4 | 1.5 |
| `stat $PWD/history/day1` | 1.5 | 6.5 | 12.8 | 12.9 | 12.7 |
| `stat /usr/bin/env` | 1.3 | 1.7 | 5.3 | 5.6 | 5.3 |

I had guessed that the walk would hardly show. Most of it was finding where a relative path starts, through `getcwd` or `/proc`. The
short cut asks only whether the starting directory's inode is in a mount, and whether each name is a link. What is left is one more
system call for each name. A `stat` can do better, as it has no effects: it is made first, and stands if it arrives at one of the
job's regular files. I thought that an `open` could not do the same, as it cannot be taken back, and left it. Then four ranks
writing small files turned out twice as slow as in the first release. But every call that writes or changes a name already looks at
the name and its directory, before it has any effect. So it now starts unmapped, and turns back there if the directory is in no
mount. An `open` for reading takes its `stat` before, in the place of the one after. Creating a file costs 25 to 27 microseconds
again, against 25, and opening and reading one 9.3 to 9.9, against 6.3 to 8.9. An absolute path that lies below a mount as it is written is turned into
a relative one and tried in the same way, which took `stat $PWD/history/day1` to 2.0. Any other still pays for the whole walk.

Starting a script by a mapped path first held 17 KiB of buffers on the stack. With the 17 KiB that `exec` already used, that overran
the 32 KiB which glibc gives a child of `posix_spawn`, and `popen` died. No test of paths used `popen`. The promise checker's did.

## Writing back

"In place" is not a matter of always opening the old file: `sed -i` must break a hard link, and `>` must not. The job's files
already have ids that last through moves, and inputs are numbered in the order of their tree. So the output tree says which input
each inode came from, at no cost to the job, and a renamed input of any size comes back without being sent.

Size and time alone overwrote an edit that kept both, as one within the same second does on Lustre. A file is now read before it is
overwritten or removed, unless its change time is the one that the fetch recorded. A half-written file was first known by a window of time,
which also took in the user's edits; it is now the fetch's own only if each byte is the old version's or the new one's. Appends were noted
only for the last job, and not at all after `run`, so a later fetch repeated lines. The record now has a size for each file and job.

Merging appends was first planned by content: if both versions start with what was sent, join the tails. But two runs that each
write `out.nc` from nothing pass that test, and the result is a corrupt file. So the model notes whether every write had `O_APPEND`.

To replace last week's results but never an edited file, a fetch must know what it wrote. Comparing times cannot tell, and a marker
in the directory breaks "nothing of Towline's". So the record lies in the user's state directory. Losing it costs a download.

Earlier results could be left out of the inputs, or out of the output. Leaving them out of the inputs would silently hide
`results/restart.nc` from a job that continues from it.

## What the random scripts found

The first 8 seeds found one difference from `mpiexec`, which stays: a job writes to a file, and then removes its only submitted
name, while a hard link to it lies elsewhere. The write reaches nobody, since the output has no such file.

150 seeds found a real fault. The job appended to a file, renamed it, and made another of the old name. Changing the inode in place
gave the old name a new time, so it was taken for the user's edit and set aside. One seed also hung under stock `mpiexec`: GNU
`realpath` loops on a link that leads through itself.

Tests that already existed found what I had missed: Python loads its extension modules by absolute path through the loader, and a
virtual environment's `python` is a link whose own name matters.
