# A file that the script empties first was appended to the previous run's

Found by a model testing the clients. A script ran `rm -f a.csv` or `: >b.csv`, and then appended to both. Neither file was among
the inputs. After a job and its `rerun` were fetched to the submitted directory, each file had its rows twice.

**Cause.** The model marked a file as rewritten only at a write or a change of size. Emptying a file that does not exist is a plain
creation, and removing one is a failed call, so neither left a trace, and the fetch merged the file like a shared table.

**Fix.** From level 2 the library says whether a file was created with `O_TRUNC` or `O_EXCL` (`cp /dev/null log` uses the latter), and
logs a removal or a rename that finds nothing. `pilot/files/replica/cleared.py` keeps those paths, each cut stores them, and the merge marks the
new files at or below them. The shell hands on a pattern that matches nothing, so `rm -f *.csv` is matched as a pattern.

**Options.** Marking the file when it is created needs the failed removal on the creating node first, and so a new kind of change
that messages wait for. But the order does not matter: a file at a path that was cleared is newer than the clearing. So each node
keeps its own set, and nothing new crosses nodes but one flag. Never merging new files would lose the lines of runs that share a table.

**Limits.** `[ -f a.csv ] && rm a.csv` makes no call but a `stat`, which cannot be told from one that guards a header line. A node keeps
its first 5,000 paths. A job that was launched before level 2 shows only the removals that succeed.

**Test.** `test_a_new_file_that_the_job_first_empties_or_removes_...` in `tests/files/test_submitters_paths.py`, across two nodes and a move.
