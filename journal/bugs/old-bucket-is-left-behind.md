# An edited or removed `s3_url` left the old bucket's data for ever

Found by a model that read the fix of [new-bucket-leaves-old-files](new-bucket-leaves-old-files.md), which refused only the opposite edit.

**Cause.** A server did not know which bucket it had used. Also, that refusal met servers which an earlier release had let switch, and told them first to take the `s3_url` out again. That would have dropped all
that they had stored since.

**Fix.** A server notes its `s3_url` in its `path`, and does not start with another. The first refusal names the remedy for a server that has already switched.

**Test.** `tests/store/test_s3.py`.
