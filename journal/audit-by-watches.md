# The audit looks only where something may have changed

**Problem.** Before a cut counts, each node checks that no file has changed behind the library's back. That took 14 µs a file, and was 99% of a cut with no change. Looking at the files in turns
[lost a change](bugs/audit-in-turns-lost-a-change.md). The kernel's `lstat` alone is 1 to 2 µs, so no pass over 700,000 files can reach the target of 0.2 core-s.

## What the kernel reports

A probe on Linux 7.3 and ext4, with an `inotify` watch on the directory:

| Change | Event |
|---|---|
| `write`, `truncate`, `fallocate`, `chmod`, `utime` | At once |
| Through a descriptor whose name has been removed | Under the old name, which no longer leads to the file |
| Through a writable mapping | None until it is unmapped |
| A hard link made in another directory, and a write through it | None at all |

A watch makes a write of 4 KiB cost 2.85 µs in place of 1.5. Reads [must be watched too](bugs/watched-audit-misses-a-read-and-a-stranger.md).

## Options

| Option | Verdict |
|---|---|
| Trap every raw call that changes a file, and so prove that none was made | It says nothing of processes outside the job, and the filter has 13 steps to spare. |
| A watch on each file | It sees hard links, but pins each inode in the kernel, and many centres allow 8,192 watches. |
| `fanotify` on the file system | It needs root. |
| A watch that ends at its first event | It costs the writer nothing, but one log would have its whole directory looked at in every cut. |
| **A watch on each directory, and marks for its blind spots** | Built. |

The library marks each file that a process looks up, and each that it maps. The audit looks at the names that had events, at marked files, at those that were ever mapped or read without the library, and at those
that have lost a name. So a change that the kernel misses still stops the first cut after the job could have seen it. If the job has not seen it, the checkpoint holds what the job wrote.

A directory's files are all looked at when its watch begins, and whenever it has none: after an overflow, a failed or cancelled audit, or beyond a quarter of the user's limit. A watch is given up after as many
events as its directory had files, which bounds the cost to writers. There are no watches below 2,000 files, on other file systems than ext4, XFS, Btrfs and tmpfs, on kernels before 5.8, in jobs of earlier
releases, or once a raw call has used a path in the job's directory. Those jobs pay what they did.

## Figures

Real processes: `benchmarks/many_files.py cuts`, four runs at a load of 50 to 100, against the figures published for a like load.

| 700,000 files; the busiest proxy | Before | Now | Target |
|---|---|---|---|
| A cut with no change | 9.9 core-s | 0.07 to 0.10; with 2 million files, 0.11 | 0.2 |
| One with 1,000 new files | | 0.10 to 0.16 | |
| A hold | 11 s | 2.3 to 3.0 s | |
| The first, with all files new | 26 to 29 core-s without the whole audit | 23 to 26 with it | |

The first cut looked each idle file up seven times, and turned its record into an inode and back. It now does neither, but is still slower than the 19.5 core-s from before pages.

## What is left

- A cut looks at each file that the job has used since the last, and at each directory. The first looks at all that are on the disk.
- Someone outside the job can link a file elsewhere and change it there. That is found when the job next opens it for writing, reads it or calls `stat`, and not by `access` or a failed `open`.
