# A draft with a second hard link was thrown away

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** The user ran `cp -al` on a destination during a delivery. The job completed without the files whose drafts had been linked.

**Cause.** A link count above 1 was taken to mean that the draft already had its name.

**Fix.** Link counts are no longer read. After a crash, the content at the name shows whether the file has arrived.

**Test.** `test_a_file_arrives_although_its_draft_is_taken_linked_or_changed` in `tests/store/test_delivery_meddling.py`.
