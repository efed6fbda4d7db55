# A delivered file got the wrong group

**Found by** a model testing what public reports describe.

**How it showed.** Files in a set-group-ID folder below the destination had the account's own group.

**Cause.** A draft inherited its group from the folder of drafts.

**Fix.** Before it is written, a draft gets the group of its final folder, if that has the bit and the account is in the group. A default ACL of that
folder is still not applied.

**Test.** `test_a_draft_gets_the_group_that_its_folder_gives_to_new_files` in `tests/store/test_delivery_meddling.py`.
