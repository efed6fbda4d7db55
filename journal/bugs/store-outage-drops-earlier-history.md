# A store's short outage dropped the history from before a restart

Found by a model testing `--checkpoint files`. The job completed with 30 of 60 records, though a fetch had just given all.

**Cause.** A cut that builds on no earlier one marks all that the node wrote as fresh. That read as a rewrite by the program, which dropped the copy.

**Fix.** What the program does is now taken from its own changes, and never from the ages that cuts keep for storing. See
[restart-sets.md](../restart-sets.md#copies-without-guesses).

**Test.** `tests/files/test_restart_sets.py`, `test_a_cut_that_builds_on_no_earlier_one_keeps_the_copies`.
