# A cut failed if a step ended while it was being written

**Seen.** In 2 of 16 random scripts with a cut every 75 ms: "world-2/topology.xml changed while it was being saved".

**Cause.** MPICH reads that file with ordinary calls, so a cut can find it open, and then saves a copy after the ranks have gone on. Each launched step had its own, which was removed with the step.

**Fix.** All steps share one file in the run directory. Every other file of a step's world is opened only where no cut can fall.

**Test.** `tests/pilot/test_random_scripts.py`, by chance: the file is open for about a millisecond of each start.
