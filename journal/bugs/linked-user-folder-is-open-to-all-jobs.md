# A user's folder that was a link to another disk was open to every job

**Found by** a model testing the operator's tools.

**How it showed.** `results/bob` led to a larger disk. Bob delivered there, and Ann's job read his result by the real path.

**Cause.** The fence hid only the directory that holds the users' folders. It also showed a user's own folder wherever its link led.

**Fix.** The targets of the links in such a directory are hidden too, for `deliver_roots` and `writable`. A user's own link is judged by
where it leads. A link to a directory that holds the pilot's software hides nothing, since no job could start otherwise.

**Test.** `test_each_user_has_only_their_own_folder_whether_it_is_linked_plain_or_yet_to_be_made` and
`test_a_linked_folder_opens_no_private_place` in `tests/fence/test_plan.py`.
