# Members append to a new log, and read `FAILED` if their first lines are equal

Found by a model that tried to break the fixes. It came with [the verdict on stale versions](../stale-versions.md).

**How it showed.** Each member ran `[ -f log ] || touch log`, and appended a rule and its own line. All but the first read `FAILED`,
though the log was just what one shared directory would hold.

**Cause.** After a vain look, any equal first line was taken for a table's head that the job wrote only because it had not found the file.

**Fix.** A job that touches a new file while it is empty forgets its recent looks for that path (`pilot/files/replica/uses.py`).
A job that answers the look by writing the head still fails, and is now told that making the file first is a remedy.

**Other options.** Without the rule on first lines, every `[ -e table ] || echo head >>table` would give two heads in silence. No rule can be
exact: a job makes the same calls whether or not its first line depends on the look. So jobs still fail if they look, use no `touch`, and
begin with the same line in any case, as a Fortran program's banner does.

**Cost.** [A head that is written only together with the `touch`](head-after-touch-comes-twice.md) came twice, as it did in `1d6c495b`, until that was mended.

**Test.** `tests/end_to_end/test_rivals.py`: `test_equal_first_lines_are_no_head_if_the_file_was_made_by_touch`.

**For users.** If unordered jobs append to one file and all begin with the same line, make that file before you submit them.
