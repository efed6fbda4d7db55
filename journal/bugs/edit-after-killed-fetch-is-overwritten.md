# An edit after a killed fetch was taken for a half-written file

Found by a model running the known bugs. The user wrote `dt=20 steps=100` between the versions `dt=10 steps=100` and `dt=20
steps=200`, and it was overwritten.

**Cause.** Any mixture of the two versions' bytes counted as the fetch's own.

**Fix.** A change in place now writes in order. A file counts as half-written only if it is the new version up to a page
boundary or the end of a write, and the old one from there. It is then described as just that, so the next fetch sends the rest
and keeps the inode.

**Tried.** Setting aside every file that equals neither version is simpler, but a kill in a large file would then leave its
outside hard links torn.

**Test.** `test_an_edit_between_the_two_versions_...` in `tests/client/test_fetching_again.py`. The older test in
`test_fetching.py` tore a file in the middle of a write of seven bytes, which a kill cannot do. That state is now one of its
edits.
