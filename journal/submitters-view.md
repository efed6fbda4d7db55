# Showing a job the submitter's software where it was

## The problem

Four programs completed with other results at a site, or failed late: a plug-in opened from `$ORIGIN/../lib`, optional settings
in `../`, a Python package that names its own prefix, and a script that loaded a module. One cause: the bundle renamed things
(`bin/NAME`, `lib/NAME`, a Python told about its new home by a `sitecustomize`), and whatever was not foreseen got the site's
"no such file". Programs treat that as an answer.

## Two separate questions

**What to bring** can only be a guess: the submitter has terabytes and leaves after submitting. **What to say about the rest**
must never be a guess. We kept them apart, so that a bad guess costs a failed job with a remedy, never a wrong result.

| For the rest | Why not |
|---|---|
| Fail on every missing path outside the job | Python, NetCDF and bash probe dozens of absent paths at start. |
| Ask the submitter's machine when needed | It may be a closed laptop, and its files change during 30 hours. |
| Send the names of everything | Minutes on a parallel file system, and it discloses a home's contents. |
| **Hashes of the names near the job; beyond them, absent only if the node sees the same inode and time** | Chosen |

## Reaching the loader

`ld.so` opens files by raw system calls. None of these was built; each fell to a known property.

| Option | Why not |
|---|---|
| `LD_AUDIT` | The loader sets up TLS before it loads libraries, so initial-exec TLS stops fitting. It also marks a directory that the node lacks as absent after one miss. |
| Patch the loader's system calls | It has no symbols for them, and our code runs after the first load. |
| Seccomp notification with `ADDFD` | Linux 5.9, and a trip to the proxy for every probe. |
| Bind mounts | User namespaces may be off. |
| **Resolve in the proxy, and give the loader a search path** | Chosen. The same code finds libraries at submission, where `ldd` had hidden a library's second name. |

Directories of the system are not put on that path. Other processes fetch libraries into them at any time, and a path comes before
a plug-in's `RUNPATH`, so which `libz` a plug-in got would have depended on what had run on the node. Those go through a
directory of links for each program.

## Absent until asked

We first thought of laying out empty files with a "not here yet" bit, as the working directory does. That is 50,000 creations
for a conda environment, and a reader that does not ask gets zeros. Instead a file is on the node whole or not at all. Opening a
directory fetches its files, so listings are true.

A fetched file exists on one node only, so a cut must not come between the answer and its use. Path calls and `exec` hold a
no-cut section. `dlopen` cannot, since it must end in a jump for the loader to see the true caller; a restored process asks its
last eight questions again.

Answers are cached as links and files in the run directory, named by a hash of the question. A table in shared memory would save
one system call, and cost a layout shared with Python and care at every restore.

## One identity

A program that starts as `ld.so --library-path ... PROGRAM` showed that line in `ps`. `PR_SET_MM_MAP`, which restores already use,
moves the start of the command line without privileges. That also gives `argv[0]` on glibc before 2.33, which has no `--argv0`.
After a move, `ps -p` failed since the names and contents of `/proc` were the node's. They are now translated; `stat` and `status`
become files in memory, so a program that keeps one open and reads it again sees it as it was when opened.

## Mistakes

- The first `exec` path stacked 34 KB of buffers, and `posix_spawn` gives its child 32 KB: every `popen` died.
- `TOWLINE_WRITABLE=$HOME` at first hid a program that lay there. It now only exempts data from being judged.
- With the submitter's `HOME`, the site's `git` looked for their `.gitconfig` and `bash -l` for their `.profile`, and both failed the
  job. We found that only by running everyday commands, and a real 1.5 GB conda environment, in a lab that hides the home.
- We first took the site's word for anything missing below `/usr`, `/etc` and `/var`, to spare needless failures. That was a hole in
  the one promise. They are now surveyed too, less a list of what describes a machine. An inode number alone was also no proof of
  the same file system: every ext4 root is 2.
- `~/share` looked like an installation's directory, and would have gone whole because a program lay in `~/bin`.

## What it gained

On a busy machine, three runs each, alternating with the release before:

| | Before | After |
|---|---|---|
| Restart with a 1.6 GB environment | 9.5 to 11.6 s | 0.77 to 1.54 s |
| First step after submission | 10.3 to 12.7 s | 1.3 to 1.8 s |
| Submission | 15.7 to 19.9 s | 14.8 to 17.8 s |
| 2,000 commands, times the script by itself | 3.1 to 4.5 | 1.2 to 1.7 |

We expected the trip to the proxy to be a command's main cost. A trace showed otherwise: `/bin/true` loaded MPICH, libfabric and
four UCX libraries, and the loader tried 20 subdirectories in each of five directories. Its CPU time was 13 ms against 1.7.
Commands that cannot reach MPI now start without these, and that together with one trip fewer left 3.2 ms. We did not time the
two apart. Loading MPICH only at a `dlopen` would help Python and Perl as well, but was not tried.

Surveying the system's directories costs a submission to other sites about 0.7 s of CPU.
