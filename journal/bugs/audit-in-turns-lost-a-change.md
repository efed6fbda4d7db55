# An audit in turns let a change vanish at a move

Fixed, and never released. Found by a model that tested the [paged trees](../paged-trees.md), whose author had noted the doubt.

**How it showed.** A job had 4,000 inputs. It truncated one of them with a system call in code that it had made at run time, and read back `co`. The next cut counted. After a move the file held `content`
again, and the output counted too. The same happened when a process outside the job overwrote the file on the node's disk, after the job had read those bytes. With under 1,000 files, such a change fails the job by name.

**Cause.** To make a cut cheap, the audit took only a thousand of the unchanged files each time, unless the job was known to have code that could change a file unseen. That was a guess: decoding binaries
shows neither generated code nor other processes. "The stored bytes stay right" was no defence, since the ranks' memory in the same checkpoint may hold what they read.

**Fix.** Every audit looks at every file, and the flag that held the guess is gone. Directories are still listed only if their change times have moved, which is evidence and not a guess.

**Cost.** From `benchmarks/many_files.py cuts`, one run each on a busy machine: a checkpoint with no change takes a proxy 1.4 core-s with 100,000 files, and 9.9 with 700,000. That was 0.1 with the audit in turns,
and 16 before pages. The target of 0.2 is missed. The ranks run on meanwhile, but a move waits for it.

| Other options, by reasoning | Verdict |
|---|---|
| Look at all files only in the cut before a planned move | Any cut may be the last, since a pilot can be killed. |
| Look only at the files that were opened since the last cut | A raw `chmod` or `utimensat` needs no open, and a `stat` shows its effect. |
| The same pass in C, or on the change time alone | The kernel's 1 to 2 µs for each `lstat` is about 1 core-s, so it would gain up to tenfold and still miss. |
| `inotify` on each directory, as a list of the files to look at | The only one that can reach the target. It needs the whole pass after an overflow, past the limit on watches and on a shared file system, and always for mapped files. It taxes every write, which must be measured first. |

The last of these [was built later](../audit-by-watches.md).

**Test.** `test_an_unseen_change_to_one_of_many_old_files_stops_the_very_next_cut` in `tests/files/test_incremental_cuts.py`.
