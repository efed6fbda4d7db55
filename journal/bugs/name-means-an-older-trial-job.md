# After a trial and then an array of the same name, the name still meant the trial

**Found by** a model testing the command line. Both members had failed, yet `wait gyre` exited 0 and `fetch gyre` gave the trial's files.

**Cause.** `Catalog.newest_by_name` kept the newest job of each member apart, and counted a plain job as one more member. The refusal "is an array" came only if no plain job had the name.

**Fix.** The bare name has a job only if the newest job of that name is no member. Every command uses this one lookup.

**Left as it is.** `gyre:3` still means the newest member 3, even if a newer array of that name has none. Submitting only the failed members again is the
usual way to mend an ensemble, and must not hide the others.

**Test.** `tests/cli/test_names.py::test_a_name_does_not_mean_a_trial_that_is_older_than_its_array`.
