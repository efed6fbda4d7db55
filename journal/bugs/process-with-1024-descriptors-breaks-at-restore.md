# process-with-1024-descriptors-breaks-at-restore

**Fixed.** Found by a model testing cells, TCP and images. A tool with 1,100 open files hung for ever after a move.

**Cause.** The restorer's channel went to the lowest number that none of the rank's processes had saved. That was 1023, the run directory, which is not among the saved ones.

**Fix.** `rebuild.move_channel` avoids one list of the restorer's fixed descriptors. Each process now picks its own number, just before it gets its descriptors.
One number for the whole rank would not do under a hard limit of 1,024, since its processes may use all numbers between them.

**Test.** The seeds of `tests/pilot/test_descriptors_at_random.py` in which a rank opens 1,100 more descriptors.
