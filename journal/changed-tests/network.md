# Changed tests of the libfabric carrier

Judged by a model that had not written the changes.

| Test | Change | Verdict |
|---|---|---|
| `promises/checker.py`, `epochs_are_unique` | It ignored an incarnation's new field `network` | As strict on all earlier fields, and needed, since the lead measures the network later. But it was wider than needed: now only the newest incarnation's may change. |
| `support/mesh.py`, `simulation/nodes.py`, `conftest.py` | A `network` that is `tcp` by default, a stub, and a tier | As strict. |
| `fabric/` | No line lost or changed | As strict. |
| `network/test_carrier.py`, the look at a rank's descriptors | By the judge: it listed them, and failed when a hidden one closed meanwhile | It checks the same numbers, 3 to 899, for the same thing. |
