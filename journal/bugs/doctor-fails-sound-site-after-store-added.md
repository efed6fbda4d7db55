# A user's `doctor` failed sound sites after a store server was added

Found by a model testing the operator's tools. With the user's older `deployment.toml`, which the manual allows, every site's storage failed with "has another
list of store servers", and the remedy was to free space.

**Cause.** `doctor` took the servers from the user's file, where every other command follows the coordinator's list. A server that had moved failed its route
for the same reason.

**Fix.** It tries and measures the servers that the coordinator names. The file counts only if no coordinator answers, or for a daemon's credential.

**Test.** `tests/site/test_doctor.py`, `test_a_users_file_need_not_list_the_store_servers_of_today`.
