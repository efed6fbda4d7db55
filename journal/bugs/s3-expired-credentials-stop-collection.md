# Expired S3 credentials at a server's start stopped its collection for good

Found by a model following up earlier testers' leads. The server logged "it is still checking its disk" for ever, and the bucket only grew.

**Cause.** botocore raises RuntimeError when renewed credentials are still expired. That ended the task which checks the bucket, since it retries only a StoreError.

**Fix.** Every exception from botocore becomes an OSError. A collection that keeps failing is shown in `towline sites`, with the reason why the check fails.

**Test.** The case "expired credentials" of `test_what_answers_in_the_place_of_s3_is_never_believed` in `tests/store/test_s3.py`.
