# Changed tests of deferred files, the audit and the relay

A model that wrote none of the changes read each line that `tests/files` lost or changed since `6cf606c8`.

| Test | Change | Verdict |
|---|---|---|
| `test_pieces.py`, the hub's tokens | Moved to `test_relay.py` | Stricter: the same assertions, over trees of 2 to 9 nodes, and for dropped files too. |
| `nodes.py` | A fan-out of 2 | Stricter: four nodes pass notes on. |
| `test_refusals.py`, too many files | The limit is 2,200,000 | As strict. |
| `test_unobserved.py`, a raw read of another node's log | Settles the writes first, and asserts that the log is claimed | As strict: the read is still of a claimed file, and must stop the cut. |
| Six others | Imports and module paths | No change of meaning. |

One new test checked less than it seemed to. The moved job in `test_deferred.py` had no deferred file, since its fixture does not reach a rig's proxies. It now has 10,000 more inputs, and still passes.
