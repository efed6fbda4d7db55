# An S3 server lost all its data when an earlier server left the site's list

**Found by** a model testing the operator's tools.

**Cause.** The prefix of its objects ends in its name, and so in its place in the list. Its `path` recorded only the `s3_url`.

**Fix.** The mark of [two-stores-share-one-path](two-stores-share-one-path.md) records the whole prefix, apart from the name. The renumbered server is refused, and
once the operator has changed the name it goes on with the same objects. The note of an earlier release is taken over at the first start.

**Test.** `tests/store/test_folder_owners.py::test_a_renumbered_server_keeps_its_objects_and_its_backup_opens`.
