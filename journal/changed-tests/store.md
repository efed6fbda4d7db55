# Changed tests of the store servers

A model that wrote none of the changes read each line that these tests lost or changed since `a94d4b02`.

| Test | Change | Verdict |
|---|---|---|
| `store/test_collection.py`, a sweep that is sent twice | Replaced by one through real servers | Stricter about tickets, but it no longer had a lasting root. A second test now has one. |
| `store/test_disk_errors.py`, an old SQLite's limit on variables | A whole sweep for one of recent chunks | Weaker: the sweep had moved to a connection on which the test set no limit. It now sets the limit on all three that take variables. |
| `store/test_s3.py`, requests for each chunk | `places` for `indexed` | As strict. |
| `store/test_trees.py` | The unknown version is 4 | As strict. |
| `simulation/commits.py`, a holder that is struck off | Excuses a spare copy | Looser on purpose. The site must have been full, and enough others must lack only what a fault took. |

## What else was tried, and held

- Three jobs that share chunks and reuse manifests, beside unceasing collections at two sites of two servers, with 12 kills: `store/test_collection_under_kills.py`.
- Stores that the code of each of the three releases wrote and left without closing them, with the migration killed at each statement.
- A pack with holes, after its index was lost or replaced by an older one. Only the chunks that are still there are confirmed.
- Each of a site's two disks replaced in turn. A collection without an audit reports the root as incomplete, and deletes nothing.
- An output of 160 MB with a silently flipped bit at the second site. It is repaired before it counts. A cut is not: see [the trade](../reused-chunks.md).
