# A draft that an archiver took counted as delivered

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** An archiver moved every data file out of the destination, drafts included. The job completed, and the stores dropped files that had
never got their names.

**Cause.** A ledger entry whose draft was missing was taken for a delivered file.

**Fix.** The ledger records each naming in a second entry, after the folders are synced, and only that lets the stores drop a file. A draft is checked
again just before it gets its name, and no draft outlives its round.

**Test.** `test_a_file_arrives_although_its_draft_is_taken_linked_or_changed` in `tests/store/test_delivery_meddling.py`.
