# comm-join-fails-across-sites

Found by a model running the known bugs. The program's own socket between two sites failed, with no word of why.

**Fixed.** Compute nodes have no route to another site, so the proxies now carry a job's TCP: see [pipes, mappings and TCP](../pipes-mappings-and-tcp.md).
Bytes go by their offsets, so the death of a gateway breaks no connection. A `connect` to a node's real address at another site still fails, and says why.

**Test.** `tests/known_issues/test_programs.py`, and `tests/fabric/test_connections.py` for the message.
