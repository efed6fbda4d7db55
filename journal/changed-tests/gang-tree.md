# Tests that changed with the gang's tree

Judged by a model that wrote none of these changes, against `6cf606c`.

| Test | Change | Verdict |
|---|---|---|
| `image/test_changed_pages.py` | Every rank is made to have its own manifest | Was weaker: by default a small image now lies in its node's manifest, and the chain of cuts no longer showed that this keeps all of its chunks. It now runs in both forms. |
| `image/test_storing.py` | Reads the image from the node's manifest | As strict |
| `pilot/test_moves.py`, a store that is away | Prints 2,000 bytes in place of 6 | As strict. Shorter output no longer needs the store. |
| `pilot/test_output.py` | Sets how much output stays in the manifest | Stricter in the random test, and as strict in the count of bytes |
| `support/rig.py` | A site's nodes form a chain; ranks are ranges | Deeper. A node has two children only in gangs of two sites, but labs keep the default shape. |
| `batch/test_reading.py`, `coordinator/test_records.py` | The limit of 32,768 ranks | As strict |
| `known_issues/`: a step's threads, a later leg's profile | Replaced by tests in `end_to_end/` | Stricter |
