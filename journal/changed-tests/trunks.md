# Tests that changed with the trunks and the memory for each peer

A model that did not write the changes read every changed line since `6cf606c`.

| Test | Change | Verdict |
|---|---|---|
| `fabric/test_router.py`, `test_cuts.py`, `test_connections.py` | None | As strict |
| `fabric/test_delivery.py` | The profile's heaviest pairs are those that wait. The bytes of the former two are still checked | As strict, for the new weights |
| `fabric/test_spawn.py` | An import | As strict |
| `support/mesh.py`, `pilot/test_peer_connections.py` | An import, and `ranks` became `held` | As strict |
| `fuzz/native/frames.c` | Peers start as zeros, from a `fresh_pages` that the sanitizer still bounds | As strict |
| `simulation/wire.py` | It never counts as silent | As strict. But the simulation never reaches the repeat of a call whose gateway hangs, so only `store/test_hung_gateway.py` covers that |
