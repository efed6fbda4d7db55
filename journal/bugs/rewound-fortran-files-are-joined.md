# Fortran members each open one new file with `position='append'` and rewind it, and their versions are silently joined

**Open.** `tests/known_issues/cases/rewound-fortran-files-are-joined/` shows it.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: `docs/workflows.md`, unordered jobs that write different versions of one file fail
Trigger: Two unordered members run `open(10, file='diag.txt', position='append'); rewind(10)` on a file that does not exist yet, and write it.
Expected: The second fails, or the file has only its version.
Got: Both complete, and the file has both versions.
Cause: In an empty file a write after a rewind is at the end too, so `Replica._as_append` takes it for an append.
Repeats: every time
Control: Passes without `position='append'`.
Avoid: Give each member a file of its own.
Made by: 59b3d785
Found by: a model testing recent fixes

The attempt that fixed [the other shapes](fortran-members-outputs-are-joined.md) goes by the order of the file calls, and this one makes the same calls as a true append. Seeing the `rewind` statement itself would need one more of gfortran's private structures, and was not built.

Undoing 59b3d785 was rejected. It would again fail all members that append to one table, which is common, to catch members that overwrite each other's file under any queue.
