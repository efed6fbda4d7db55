# A maintenance page with status 200 was taken for a damaged object

Found by a model following up earlier testers' leads. The front of S3 served a page for two seconds during a `fetch`. Each site read the page twice,
dropped its rows, and then deleted its sound packs. A front that ignores `Range` did the same.

**Cause.** Any 200 was taken for the object's bytes.

**Fix.** A range must come with its `Content-Range`. Bytes with the wrong hash are the object's own only if a listing of the bucket shows the ETag
that came with them. The same trust was in three more places. A well-formed page passed for an empty listing, a PUT that the page answered passed
for stored, and a page's length passed for a pack's, whose table then looked torn. All three are now errors.

**Options.** Comparing the ETag with the row's stamp cannot tell a page from an object that was really overwritten, which must be repaired. A static page
has an ETag of its own, so its presence proves nothing. `x-amz-request-id` is not sent by every service. Only a listing is XML that a front does not make up.

**Cost.** Each chunk that is read from S3 is hashed once more. A new pack's size comes from a LIST in the place of a HEAD.

**Test.** `test_what_answers_in_the_place_of_s3_is_never_believed` in `tests/store/test_s3.py`.
