# Adding `s3_url` to a used `path` left its small chunks out of the bucket

Suspected by a model that tested the last release, and shown by the model that fixed it. Promise X16.

**How it showed.** A server that was later replaced with an empty `path` lacked them, manifests included.

**Cause.** A disk's server keeps chunks below 128 KiB in its index. They still read as whole, so no repair or upload ever sent them to the bucket.

**Fix.** Each audit moves such chunks to the bucket. Moving them at the start would write to a bucket before it is known to be this deployment's. Each is also left as a file under `path`, or undoing the edit would lose them.
Refusing to start would have stopped deployments that run like this today.

**Test.** `tests/store/test_s3.py`.
