# The user changes only modes while a chain runs, and the next leg reads `FAILED` for a stale version

Found by a model that tried to break the fixes. It came with [the verdict on stale versions](../stale-versions.md).

**How it showed.** The user ran `chmod -R g+w .` before leg 1's restart file was back. Leg 2 read `FAILED`.

**Cause.** The user's file was compared only with the version that leg 1 had given.

**Fix.** It also counts as unchanged if it has the content that was submitted. Likewise a vain look does not count if the directory
only still has the file that an earlier leg has removed, or a folder in the place of such a folder.

**Test.** `tests/end_to_end/test_no_rivals.py`: `test_a_file_that_a_chain_hands_on_is_not_stale` and
`test_a_new_mode_does_not_put_back_what_a_leg_has_removed`.
