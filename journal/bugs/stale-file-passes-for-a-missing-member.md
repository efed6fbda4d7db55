# A stale file passed for a missing member's

Members wrote `state.{member}`, and an analysis took `state.*` with `--needs-at-least`. Member 2 failed. The analysis read the last cycle's `state.2`, and completed.

**Cause.** The check looked only at directories that no completed member filled, and only at the analysis's own inputs. Members that are submitted from the same directory carry the old file too, and give it back.

**Fix.** Where a missing job's files would go, each match must have been written by a job that completed. Otherwise the analysis fails before it starts.

**Price.** With `*.nc` in a shared directory, an unchanged `grid.nc` is in doubt too once a member fails. A narrower pattern or `m{from}` avoids that. Telling the two apart by how alike their names are would be a guess.

**Test.** `tests/cli/test_needs.py`, `test_no_stale_file_stands_in_for_a_member_where_all_share_a_directory`.
