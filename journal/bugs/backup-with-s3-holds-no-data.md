# With S3 stores, the documented backup held no data

Found by a model following up leads on the coordinator, the stores and the operator's procedures. After a `remove` by mistake and the
documented restore, the job was listed as stored, and `fetch` found nothing.

**Cause.** The steps copied each store's `path`, which with S3 holds only the index.

**Fix.** Both procedures now copy each server's objects too. The restore deletes nothing from the bucket: collection removes what is newer,
after `accept-loss`.

**Test.** `tests/cli/test_backup.py` follows the steps, against moto.
