# A first alltoallv on 48 nodes over two sites never ended

Found by a model testing at scale. The job was stopped after 90 s as "cannot reach".

**Cause.** Every plane dialled every node at once. The dials shared each gateway's one event loop, so all reached their limit of 10 s together and began again. A stream that was stuck
for a second also asked for another lane.

**Fix.** `pilot/fabric/dial_turns.py` lets a job have about 128 dials under way, and at least one a node. With one plane the call then took 11 s. [Trunks](../trunks.md) removed most of the dials.

**A wrong guess.** I began with 256 dials, each of which gave up its turn after 2 s so that a hung one would block no other. That collapsed as before, also with one plane. On a loaded machine 256 dials
probably take over 2 s, and then the turns that were given up admit more than the gateways finish. A turn now lasts 5 s.

**Tests.** `tests/fabric/test_dial_turns.py` and `test_trunks.py`; `benchmarks/every_pair.py` has the full size.
