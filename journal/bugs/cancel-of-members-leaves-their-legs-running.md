# `cancel` and `hold` of members exited 0 and left their legs running

**Fixed.** A model testing the clients found it. `gyre:1-2` means the first legs, which had completed.

**Cause.** These commands did not ask whether a completed job's chain goes on.

**Fix.** `cancel`, `hold`, `release`, `checkpoint` and `priority` then exit 1, and print the command for the jobs that are left. They do not follow the chain, which would end work that `cancel` has always spared. `logs` and `cat` still show the job that is named.

**Test.** `test_a_later_failure_is_named_by_each_command_and_counts_after_its_removal` in `tests/end_to_end/test_whole_chains.py`.
