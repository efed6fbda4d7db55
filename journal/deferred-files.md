# A file reaches a node's disk when it is looked for

**Problem.** The kernel takes 30 µs or more to make a file. A restore of 700,000 files was 21 core-s of that on every node, and in a [wide job](files-in-wide-jobs.md) every node made every rank's files. Most are never
opened there.

## Design

The model has the file, with no slot on the file table. Its name is counted in a table of 2 million hashes, and its directory is flagged as incomplete. The library asks the proxy in three cases:

- **A call has given `ENOENT`,** and the first missing name is counted or may be a symbolic link. The call is repeated if any file was laid out since it began. A call that succeeds pays one load.
- **A call is about to make a name** that is counted. That check is under the lock on names.
- **An incomplete directory is listed, removed or replaced.** All of its files are laid out.

The proxy makes the file under a draft's name, enters it on the table, and renames it into place, so no process sees it half made. Counts never go down: a stale one costs a trip and nothing else.

Whatever looks without the library must not find a gap. So programs, libraries, links, directories and files with several names are never deferred, nor is anything on a kernel before 5.8 or in a job of an earlier
release. A node lays out everything, for good, at the first static program, raw call on the job's directory, or `inotify` watch. The filter now also hands over raw `getdents`, `chmod` and `utimensat`. The proxy's own
looks ask first: reopening files at a restore, standard input, the loader's search, `cat` and the success check.

| Other options, by reasoning | Verdict |
|---|---|
| Lay out in the background after the start | It moves the time, and keeps the disk, the table's 200 MB and the audit. |
| Lay out a directory at its first use | A rank that adds its file to the shared directory would pay for all ranks' files. |
| Keep other nodes' changes undecoded until needed | About 3 µs a file in place of 28. But renames, removals and claims would need a second model, and the cut could not compare nodes. |
| Repeat a failed call just once after asking | A move between the answer and the second try would give a wrong `ENOENT`. Hence the stamp. |

## Figures

Real processes: `benchmarks/many_files.py cuts`, with 700,000 empty files on two nodes, at a load of 50 to 100 on 32 cores. The earlier figures are those published for a like load. Old and new did not alternate.

| | Before | Now | Target |
|---|---|---|---|
| A restore, four runs | 9.3 and 9.9 s | 5.7 to 7.2 s, and 4.6 to 5.9 core-s | 5 s: missed |
| A proxy after it, two runs | 370 to 430 MB | 216 to 270 MB | 300 |
| The proxy of a node that has made the files | 370 to 430 MB | 380 to 440 MB | 300: missed |

With 2 million files on one node, one run: a restore took 16 s in place of 32, and left 330 to 390 MB in place of 990. The next cut took 15 core-s, and the output 89.

What is left of a restore is one Python thread, at about 4 µs for an empty file. A file with content from another node than the first takes 10 to 14, since its share is joined to its record. Hashing a directory's names in one call
took the first figure from 7 to 4. Not summing up joined pages again, and a short way for files of one piece, helped take the second from 18.

On the node that makes the files, 200 MB are the file table. Unmapping its pages from the proxy would meet the target and free nothing, so that was not done. Taking stored files off the disk again would, and is untried.

**The price,** for one process on a busy machine, with 3,000 files of 100 bytes after a restore, in two runs:

| µs for each file | Laid out at the start | Deferred |
|---|---|---|
| The first `stat` | 5 to 6 | 250 to 340 |
| The first open and read | 140 | 310 to 340 |
| The first listing | 1 | 97 |
| A miss outside the job's files | 2.3 to 3.3 | 4.3 to 5.4 |

So a script that runs `find` over 700,000 files after each move takes about a minute for it, where the threads at the start took a few seconds.

**A job that defers nothing pays nothing that shows.** `benchmarks/files.py calls` ran six times each at `6cf606c8` and `83ddac4c`, in turn, at a load of 70. Relative to stock, its 18 calls took 0.89 to 1.06 times their earlier
processor time.

## Wrong guesses

- *The library marks all of its own calls.* It marks only those that the filter looks at. With `getdents64` added to the filter, the library's own first listing counted as raw, and switched deferring off. No test noticed,
  and only a profile showed it. The tests now assert that the file is absent before they look.
- *A restored proxy has a small table.* It measured 466 MB, since the last incarnation's table stayed mapped until the garbage collector ran. Closing now frees those pages.

## Bugs

It brought [a wrong `ENOENT`](bugs/deferred-file-is-called-missing.md) and [a name that was taken twice](bugs/deferred-name-is-taken-twice.md).

**Tests.** `test_wide.py` was written first, and passed before the change. `test_deferred.py` runs the random operations with all thresholds at zero, and `TOWLINE_AS_IF_LARGE=1` does so for any test in `tests/files`. The
tests of puts, looking, delivery, scripts, datasets, libraries, steps and the success check were also run once so. Those that failed look at a node's disk from outside, but for one that had a race of its own.
