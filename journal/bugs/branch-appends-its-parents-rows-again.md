# A branch's fetch appended its parent's rows again

Found by a model testing the clients. With the advised `--append`, the table read `head spinup spinup forecast`.

**Cause.** The ledger knew the parent's lines, but not that the branch's begin with them.

**Fix.** The ledger records a job's parent. A job without lines of its own takes over those of its parent, branch or sibling, if their hashes show that it has the same. If not, its file comes whole and the other becomes `NAME.yours`. A branch still has no receipt, so the fetch still asks before it appends.

**Test.** `test_a_branch_does_not_append_its_parents_lines_again` in `tests/client/test_marks.py`.
