# A member that was fetched alone went to the top of the results, if any job had been fetched there

Found by a model testing the clients.

**Cause.** A record of the directory itself was taken to mean that it had no members' folders.

**Fix.** The folders' own records decide, as the manual says.

**Test.** `tests/cli/test_names.py`, `test_a_lone_member_goes_to_its_folder_...`.
