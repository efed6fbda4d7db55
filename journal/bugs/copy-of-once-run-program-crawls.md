# A farm that copied its program for each task took 26 s for 0.9

Found by a model that tried to break the fix of [copy-over-running-program-crashes-it](copy-over-running-program-crashes-it.md), whose file has the design.

**Cause.** That fix asked the other nodes at each such open, one at a time.

**Fix.** They are asked only if one of them has started that file. No test shows it, since only the time differs.
