# watched-audit-misses-a-read-and-a-stranger

Found by a model that read the code. With [watches](../audit-by-watches.md), cuts counted after two things that the whole audit had caught.

| What | Cause | Fix |
|---|---|---|
| A raw read of 832 bytes, which the filter takes for the loader's, got zeros for content that was not on the node. | Only the access time shows it, and reads were not watched. | They are. A watch still ends after as many events as its directory has files. |
| A stranger came between the listing of a directory and the start of its watch. No later cut listed it again. | The order. | The watch starts first. |

Watching opens would be cheaper than watching reads, but misses a descriptor that stays open over a cut.

**Test.** `tests/files/test_audit.py`.
