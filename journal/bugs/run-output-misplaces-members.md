# `run --array 2 --output DIR` wrote into `DIR` itself

Found by a model testing the clients. `DIR/2` kept the earlier results. A column in `DIR` stayed as literal braces.

**Cause.** The member's folder was added only if the submission had several members, and only `{member}` was filled in.

**Fix.** The path depends on the member alone, and is filled with its whole row.

**Test.** `test_a_members_folder_does_not_depend_...` in `tests/cli/test_paths.py`.
