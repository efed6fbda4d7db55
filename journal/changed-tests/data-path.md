# Changed tests of the data path

A model that wrote none of the changes read each line that these tests lost or changed since `6cf606c8`.

| Test | Change | Verdict |
|---|---|---|
| `pilot/test_prefetch.py`, a chunk is given up when used | The chunk is put in a `Cargo` | As strict: the assertion is the same. |
| `store/test_copied_packs.py`, a half-written pack | The open file has moved to `GrowingPack` | As strict. |
| `support/memory_store.py` | Gains an `expect` that does nothing | No check is lost. |
