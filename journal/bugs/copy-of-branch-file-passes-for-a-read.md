# A branch that ignores its changed file completes with its parent's result, if the script copies that file

Found by a model trying what the journal admits. The model reads its namelist only at its start, and the script archives it with `cp` at the end. The user branches with another namelist.

**How it showed.** It completes with the parent's value, beside an archived namelist that has its own.

**Cause,** as the code then stood. Any process's read ended the check.

**Fix.** The proxy looks at the process that asks for the content (`pilot/files/replica/copiers.py`). If that is `cp`, `install`, `tar` or a compressor, and writes only to the job's files, these become copies. The file's readers then go on asking, and a read of a copy on any node counts too. Checkpoints keep the copies.

In doubt a read counts, so that no sound member fails: if the copy is removed, copied again or leaves the job, if a static program runs, or if the job submits a next leg. `cat`, `rsync` and a script's own code count as readers. At first a sound member failed if `cp -p` later overwrote the copy that it had read, so a copy whose times were set anew counts as read.

**Test.** `test_a_copy_of_a_changed_file_counts_only_if_it_is_read` in `tests/end_to_end/test_branch.py`.

**Cost.** Each read of such a copier asks the proxy.

**For users.** A branch now fails if its changed file is only copied or archived: check that your earlier members' results differ.
