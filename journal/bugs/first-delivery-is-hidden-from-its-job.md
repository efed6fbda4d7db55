# A user's first delivering job could not see its own delivered file

**Found by** a model testing the operator's tools.

**How it showed.** A script tested that its file had arrived, and the job failed, since the user's own folder was hidden. The next job
succeeded.

**Cause.** A fence shows only what exists when it is made, and the first delivery made the folder later.

**Fix.** The proxy makes the user's folder before the fence, if the root exists.

**Test.** `test_each_user_has_only_their_own_folder_whether_it_is_linked_plain_or_yet_to_be_made` and
`test_a_root_that_is_not_mounted_is_not_made` in `tests/fence/test_plan.py`.
