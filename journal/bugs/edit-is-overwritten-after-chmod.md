# An edit was overwritten once the job had changed the file's mode

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** The user edited a delivered file and restored its time. The job, which had once changed that file's mode, wrote it again, and the
edit was gone.

**Cause.** The old copy was hashed only if two stamps in its entry differed, and entering the same bytes again made them equal.

**Fix.** One function, `holds`, compares the content before every replacement. An entry that is not yet named carries the digests of the version
before it, which covers the crash that the exception was meant for.

**Test.** `test_an_edit_stays_although_the_file_was_entered_again` in `tests/store/test_delivery_meddling.py`.
