# A bare 404 from the front of S3 was taken for a missing object

Found by a model testing the connectors. Two seconds of "404 page not found" from a reverse proxy failed a job as destroyed, and its checkpoint was
then collected.

**Cause.** botocore gives the code `404` to any such answer that has no S3 error in it, and Towline mapped that to ENOENT for the sake of HEAD.

**Fix.** Only `NoSuchKey` means absent. A failed HEAD already led to a GET, which gets that code, so real loss is still found and repaired. The
verdict no longer deletes either ([wrong-store-paths-delete-checkpoints](wrong-store-paths-delete-checkpoints.md)).

**Test.** `test_what_answers_in_the_place_of_s3_is_never_believed` in `tests/store/test_s3.py`.
