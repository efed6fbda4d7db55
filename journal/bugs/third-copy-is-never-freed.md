# A third copy of a job's inputs kept an output waiting

A model saw a third site's inputs stay while an output waited for room. Another found the shape, on real daemons. Inputs of 60 MB were durable at two sites, and were
submitted again for a third. An output of 40 MB then waited for that site's room for as long as was watched.

**Cause.** Each site that has confirmed a root is recorded as its holder, and only copies that are not recorded count as a cache. A repair during an outage leaves a third holder too.

**Open.** A step that strikes a short site off as a holder of whatever is safe without it was written, and the output then completed in 5 s. It was not kept: the
simulation's checker requires that no copy is struck off unless a fault has destroyed it, which is how it finds false verdicts, and that check would have had to give way.
Confirming a repeat at the earlier holders instead would change every ordinary submission, and leave the copies that repairs make.

**Test.** `tests/known_issues/test_outages.py`.
