# One slow gateway of two stalls a job whose ranks read each other's files across sites

Found by a model testing the fix of [hung-gateway-stalls-every-rank](hung-gateway-stalls-every-rank.md). With one gateway at 1 MB/s, steps that trade 6 MB files
went from 0.3 s to 25 s, and stayed there. `56bc6a6` does the same.

**Open.** A node reads from another over one channel (`pilot/files/content.py`), and leaves it only if it is wholly silent. One connection cannot tell a slow gateway
from a slow link. That takes reads over several gateways at once, as the router has for messages.

No fix has been tried: it was found too late for such a change to be tested.

**Test.** `tests/known_issues/test_programs.py`.
