# `apply` cannot remove the first of a site's two store servers

**Found by** a model that tried to break the fixes. It was made by the fix of `two-stores-share-one-path`, whose mark holds the server's number.

**Cause.** A server's name is its place in the list, and the folder's mark refused any other name.

**Fix.** The folder also records its owner's address, and the server at that address takes the mark along to its new name. Two servers that run at once cannot have one address. Damage to that record only brings the refusal back.

**Test.** `tests/store/test_folder_owners.py`, `test_a_renumbered_server_keeps_its_objects_and_its_backup_opens`.
