# A third copy of a job's inputs kept an output waiting

A model saw a third site's inputs stay while an output waited for room. Another found the shape, on real daemons. Inputs of 60 MB were durable at two sites, and were
submitted again for a third. An output of 40 MB then waited for that site's room for as long as was watched.

**Cause.** Each site that has confirmed a root is recorded as its holder, and only copies that are not recorded count as a cache. A repair during an outage leaves a third holder too.

**Fix.** A site that is short of room is struck off as a holder of whatever is safe without it (`coordinator/state/spare_copies.py`). First the other holders hash all of the root again, and repair it
from the third copy if need be. A first version went by the records alone, and so could have deleted the only whole copy. The holders are counted again at the moment of striking off, so of several full sites only one gives way.

Confirming a repeat at the earlier holders instead would change every ordinary submission, and leave the copies that repairs make.

**The simulation's checker** required that no copy is struck off unless a fault has destroyed it. It now also allows that at a site that has been full, if it sees the root on the disks of enough remaining holders.

**Test.** `tests/coordinator/test_spare_copies.py`.
