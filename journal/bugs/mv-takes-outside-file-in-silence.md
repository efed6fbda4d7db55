# A job moved a file out of a folder that it may not change, and completed

The tester of the working directory ran `mv /archive/restart /scratch/`, with only `/scratch` in `TOWLINE_WRITABLE`.

**Cause.** For a rename between two places outside, only the new name was judged.

**Fix.** Both are, the old one first. A hard link is still judged only by its new name, since it takes nothing away.

**Test.** `test_a_file_cannot_be_moved_from_outside_into_a_named_directory` in `tests/files/test_refusals.py`.

**For users.** A job that moves a file into a folder of `TOWLINE_WRITABLE` from another place outside must now name that place too.
