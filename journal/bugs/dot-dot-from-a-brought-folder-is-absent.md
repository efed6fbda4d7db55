# `..` from a brought folder led nowhere

Found by a model while it tested the times of brought folders. After `cd` into one, `../other` was "not found" at a site that lacks the
folder, though it had gone with the job.

**Cause.** Before it climbs, the walk in `native/files/mapping.c` checks that its place exists. It looked on the node's own disk, and gave
up without asking the proxy.

**Fix.** It asks the proxy about the rest of the path.

**Test.** `tests/end_to_end/test_submitters_files.py`, `test_a_brought_folder_shows_the_submitters_times_modes_and_links`.
