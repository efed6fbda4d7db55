# A torn set counted if the state files bore the step's number

Found by a model that tried to break the fixes. Rank 1 wrote `state.3.1` and removed `state.2.1` before the marker of step 2. The job ended with `1:7` for `1:10`.

**Cause.** Versions were counted by path, and each set has new paths.

**Fix.** A rank's files whose paths differ only in numbers are counted together. The set is passed over if the one that goes with it has gone. A file that has
gone at every look is a piece that is merged, or dates from the start, unless the marker's writer has its own with the same step's number.

**Test.** `tests/files/test_restart_sets.py`, the two tests of numbered files.
