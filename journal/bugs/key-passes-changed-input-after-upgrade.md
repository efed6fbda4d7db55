# Changed inputs passed under a key from e28670a

Found by a model following earlier testers' leads. After the upgrade, a script with a fixed key got the old job's results for new inputs.

**Cause.** That release stored another form of tree, so only the command, ranks and members were compared, in silence.

**Fix.** Such a key is refused, and the message names its jobs. A true repeat of it is refused too, which is the cost. Keys of 7f5d46f are compared in
full; raising the level would have switched that off, had the test stayed `level == LEVEL`.

**Tried and rejected.** Reading the old tree from the stores and comparing it file by file: that is code only for one old release, and the software
still could not be compared.

**Test.** `tests/coordinator/test_levels.py`, `test_a_key_from_an_earlier_release_takes_no_changed_inputs`.
