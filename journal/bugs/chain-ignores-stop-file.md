# A chain of the stand-ins ran past the user's stop file in silence

The tester of chains made `STOP` during the first of three legs. All completed.

**Cause.** Only files made since a leg's own submission counted, but its directory dates from the chain's first.

**Fix.** A leg inherits the time at which the directory was read, and `wait` and `fetch` take it from the leg's inputs. The later legs still run, but read `FAILED` and name the file. `towline put` or `scancel` stops them.

**Test.** `test_a_later_leg_misses_a_file_that_was_made_during_the_first` in `tests/end_to_end/test_rivals.py`.

**For users.** Under `1d6c495b`, later legs of a chain missed without a word any file that you made after its first submission.
