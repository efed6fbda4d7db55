# A put never arrived while the job's own store was full

**Found by** a model testing the core. Checkpoints went on counting at two other sites, and the status said only that the file waited for one.

**Cause.** No cut was asked for a put or a signal while any of the job's own sites was full or down.

**Fix.** It is now put off only while too few sites can store, which is also when `status` says why. The cut is aimed as [for a
hold](hold-waits-while-own-sites-store-is-full.md).

**Tests.** `tests/coordinator/test_wanted_cuts.py`.
