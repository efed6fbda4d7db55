# Paths and fetching, case by case

A job sees the submitter's paths as the submitter does. If you submit from `/home/ada/gyre`, that is the working directory on
every node: `$PWD`, `pwd -P`, and an absolute path in a namelist all lead to the job's copy, and never to the directory itself.
This holds under the directory's real name, and under the name with links in it by which your shell knows it.

## Links

A link stays a link, with the same text. Whatever the links of the input directory lead to travels with the job, and has its own
absolute path there too.

| With `restart.nc -> ../archive/spinup.nc`, the job | Effect in the job |
|---|---|
| Reads or writes `restart.nc`, `../archive/spinup.nc` or another link to it | It reaches one file, the job's copy of the target. |
| Removes the link, renames a file over it, or runs `sed -i` on it | The link is replaced. The target is as it was. |
| Writes through a link whose target did not exist | The target is made, if its directory existed. |
| Writes `../archive/other.nc`, also through a link that it has made | The job fails, as for [any file outside](files.md#files-outside). |

A link to a directory above the input directory, or into `/dev`, `/proc` or `/sys`, brings nothing along.

An input of 16 MiB or more is not read again while it is unchanged and the stores still have it. For that its hashes are kept in `~/.cache/towline`, which may be removed at any time.
This holds on ext4, XFS, Btrfs, ZFS, NFS, Lustre and GPFS.

These are refused at submission, by name: a named pipe or a device, a file that changes while it is read, and more than
2,000,000 files. Sockets are left out. Owners and extended attributes do not travel. No file comes back with a set-user-ID bit. One keeps a
set-group-ID bit only if you submitted the job, and no input has either bit.

## Directories that the job writes

```sh
towline run -n 512 --array 1-300 --output runs --writes /project/gyre -- ./model out=/project/gyre/{member}
```

`--writes DIR` lets a job change a directory outside its own. `DIR` must exist, may hold `{member}`, and may lie above the input directory. Like a link's
target, all of it goes with the job and rolls back with it, so name the smallest directory that will do. For large output, use [`--deliver`](delivery.md).

`run`, and your `fetch` to any place, apply the job's changes to `DIR` file by file, removals too, by the [rules for the submitted directory](#to-the-submitted-directory).
So members may share it, but none sees another's changes. If someone else fetches the job, or on a machine without `DIR`, the changed files go to `outside/`.

## Static and Go programs

These make their own system calls, so the proxy follows them with `ptrace` and leads each path to the right file, on any kernel. That costs
two stops for each system call.

| Such a program | Result |
|---|---|
| Starts a dynamically linked command that went with the job, and the site's differs | The job fails. Start it from an ordinary shell. |
| Runs on a node that forbids `ptrace`, with [`--raw-calls allow`](files.md#static-programs-go-programs-and-raw-system-calls) | Relative paths and links work. So does an absolute path into the job's files that it gets as an argument, after an `=` in one, or as a variable. Any other path that would give another answer than at submission fails the job. |

A system call that is written in assembly in a dynamically linked program is treated as on a node that forbids `ptrace`. A kernel before 5.8
cannot pass such a call to the proxy, so it needs that option too. Any path in the call then fails a job that has the submitter's software, and in any other job reaches the node's own files.

## How files come back

Nothing that you made or changed is overwritten or removed, and no file changes until all the data has arrived.

### While the job runs

`run` and `fetch -f` write each checkpoint as it counts, and the directory ends as if only the output had been written: what the job removes later is removed again,
unless you have changed it. These wait for the output: a file that you or another job have changed too, an input that has a hard link, and under `run`, the files of `--deliver`.

### To the submitted directory

`run` applies the job's changes to the input directory. `fetch ID DIR`, with that directory as `DIR`, does the same,
but restores files that are missing, and removes none.

| The job | Meanwhile you | Result |
|---|---|---|
| Changed or renamed a file | Left it alone | It keeps its inode, so open descriptors, hard links, its group and its ACL stay with it. |
| Renamed a file, and `fetch` keeps the old name | Left it alone | The old name stays as it was, and the new one is another file. |
| Replaced a file | Left it alone | It gets a new inode, as under `mpiexec`. |
| Left it alone, or removed it | Changed it | Yours stays. |
| Only appended to it, with `O_APPEND` | Changed it, or another run did | The job's lines are appended to what is there, or `fetch` [asks](#files-that-the-job-appended-to). |
| Wrote it, or emptied or removed it before appending | Changed or made it | Yours is renamed to `NAME.yours`, unless the two are equal. |
| Got it [from another job](../../docs/cycles.md) | Have another version | The same. If the job left it alone, a newer one of yours stays, and if you have none, only `fetch` writes it. |
| Got it from a `--template`, its own or that other job's, and left its content alone | | Your template stays. |

A file is read and compared before it is overwritten or removed, so an edit counts even if it keeps the size and the time. What an
earlier fetch of the job wrote does not count as your change, so you can fetch a job at any time while it runs. What another job wrote since the submission does,
unless you fetch a `rerun` of that job. The table also holds for what you change after a fetch, when you fetch the job again.

A link's target is written only here, and only if no other member of the submission shares it. A shared target, or a linked file that
has changed since, is left alone: the job's version takes the place of the link, and a note names both.

If a job changes an input and then removes or replaces it, a hard link to that file from elsewhere shows the change. That holds for
32 MiB of such inputs in all, the smallest first. If a link misses a change, `run` and `fetch` write the rest, name the file and exit 1.

### Files that the job appended to

A job's lines are appended once, however often you fetch it, also if a fetch was killed, and also if runs in several directories end
together. `run` adds them to what is there. If others have changed the file, `fetch` adds them only if all of this holds:

- The job was submitted from this account, and its [records](#large-output) are still there.
- Nobody has since fetched lines to this directory without such records, as a colleague might.
- The file existed at the submission, and has only grown since. So create a table that several jobs share before you submit them.
- No other try of the job has added its lines.
- The file has not grown since a fetch was killed in the act of appending to it. This binds `run` too. Take out any of the job's lines before you give `--append`.

Otherwise `fetch` changes nothing, names the file and exits 1. Repeat it with one of these:

| Option | Effect on each file that the job appended to and others have changed |
|---|---|
| `--append` | The lines that no recorded fetch has added follow what is there. |
| `--replace` | The job's version takes its place, and yours becomes `NAME.yours`. |
| `--exclude NAME` | It stays as it is. |

A file of [`--deliver`](delivery.md) is always written whole.

If the file is deleted, fetching the jobs again adds each one's lines again. A `rerun`'s lines take the place of its first try's if nobody else has
changed the file. A job that `rerun --from-checkpoint` made counts as the one that it goes on from. If it has written some lines differently,
its version replaces the file, and one that has others' lines too becomes `NAME.yours`.

### To any other directory

| What | Becomes |
|---|---|
| A file that an earlier fetch wrote, and that is unchanged | Replaced. A mode that you gave it stays. |
| Any other file or link that is in the way | `NAME.yours` |
| A folder that you made, or whose mode you changed | It gets the job's files, and keeps its mode. |
| A link within the working directory | A relative link |
| A link to a target that is, on this machine, still what the job saw, and that this fetch does not write | An absolute link to it. A target that lies just where the link would go stays as it is. |
| A link to any other target | The job's version. In a directory, what is unchanged is linked. |
| What the job wrote to a target that no link leads to any more | `outside/ABSOLUTE/PATH` |
| Earlier results in `DIR` that were among the inputs, and that the job left alone | Not copied into `DIR` again, unless a link of the job's leads to them |

Several jobs get a folder each in `DIR`:

| Job | Folder |
|---|---|
| A member of an array | Its number. If several jobs of one name have that number, the newest gets it. |
| A job that is in no array | Its id, unless members have folders there |
| Any other | `job-ID`, and a note says so |

A single job goes to `DIR` itself, unless earlier fetches have given it or other members folders there. It then gets `job-ID` if its
number's folder holds a job of another name, or a newer one.

## Large output

```
towline fetch 1-300 results --include 'history/*.nc' --exclude '*.tmp.nc'
```

| Pattern | Matches |
|---|---|
| `*.nc` | A name at any depth, since it has no slash |
| `history/*.nc`, `./log` | From the top of the working directory. `*`, `?` and `[0-9]` stay within one name. |
| `history/**/*.nc` | Through any number of directories |
| `history` | A directory, and all that it holds |

A path is matched as the job names it, also through links. If a chosen link or file takes the place of a folder that the job moved, the files
that the folder holds here come too, under their new names.

A fetch sends only what the directory lacks, and of a file that has grown only the new part. Repeat it on a running ensemble to
drain its history files. A file that several of the jobs share is sent once, and copied here. A fetch that was interrupted goes on
where it was, and removes the `.towline-*` drafts that it had left. On a terminal it shows its progress.

To tell its own files from yours, Towline keeps a record for each directory in `~/.local/state/towline/fetched/`, or below
`$XDG_STATE_HOME`. Without that record, as after you move the directory, every file is sent again and compared.
If the record cannot be saved, `fetch` refuses to add lines to a file that has others'. A fetch that adds lines without the submitter's records stamps
the directory, so that the submitter's own fetch asks. The stamp is the extended attribute `user.towline.fetched`, or where there are none the file
`.towline-fetched`, which no job gets as an input.

## How it works

A job's tree holds the input directory, the targets under their absolute paths, and the directories and links on the way there. A
node lays all of that out as it lies on the submitter's machine, below one directory. So the kernel follows `..` and relative
links rightly by itself, also for the dynamic loader and for static programs.

| Code | Does |
|---|---|
| `store/tree_scan.py` | Lists the input directory and its targets. |
| `pilot/files/replica/mounts.py` | Writes the table of which paths lie where on the node. |
| `native/files/mapping.c`, `path_calls.c` | Walk each path that a process gives the C library through `..` and links, and look it up in the table. |
| `native/files/shortcuts.c` | Tells without a system call that a path needs no walk. For paths outside the job's, a node remembers the answer until the job next moves, except where the job may write. |
| `pilot/files/tracing/raw_paths.py`, `tracer.py` | Do the same for calls that bypass the C library. |
| `client/fetching/` | Compares a job's output with its inputs and with the directory, and writes the difference. |
